# N188: A loss is still shown after its disk has come back

Status: fixed
Found by: an independent tester of the fix of N183. 4758c70 has it too.

## How it shows

Node b sells alone, and its disk fails under load during the resync. With a blank disk, both nodes rightly report a loss. The old disk then comes back, and every acknowledged write is readable again, but `WRITES_LOST` stays and still advises bringing that disk back.
With real processes it stayed in 8 of 36 runs on 4758c70, and in 12 of 38 after N183, which may have made it likelier.

## Cause

A write reaches the replica before the leader's memo names it. So a sound memo lacked a write that its node had had, and passed for a restored machine's, whose loss no disk ends. The first guess, that the loss named a write in flight, was wrong.

## Fix

Before the switch, the leader sends a write only once its memo knows of it. That save runs beside the data's sync. The memo keeps such writes as *sent*, apart from its watermark, and shows them in its hello. So all of a replica is evidence against a machine, and a sound memo explains all of it.

## What failed

Two earlier fixes counted only the writes that the leader had confirmed, which the follower had to note.

| The note was made | What was left |
|---|---|
| When the feed ended | The false loss, with 7 of 30 seeds, if both nodes lost power |
| With the follower's next commit | A crash took the last note back. A machine that was then restored to within those writes looked like one that was only switched off, and its later sales went unreported |

Waiting for that note before each reply would have closed this too, at one more commit in series.

## Tests

`a_loss_ends_when_a_disk_that_failed_under_load_comes_back` and `a_loss_ends_when_a_disk_comes_back_that_failed_as_both_nodes_lost_power`. Against the opposite error: `a_crash_does_not_forget_which_writes_of_the_replica_the_peer_had_confirmed`, and `a_machine_that_goes_back_by_one_sale_is_reported_though_its_peer_crashed_at_the_reply`, which failed with the second note.

## Cost

One more save of the leader's memo for each commit, until the switch, and format 6 of the memo. A level pair pays nothing.
