# N188: A loss is still shown after its disk has come back

Status: fixed
Found by: an independent tester of the fix of N183. 4758c70 has it too.

## How it shows

Node b sells alone, and its disk fails under load during the resync. With a blank disk, both nodes rightly report a loss. The old disk then comes back, and every acknowledged write is readable again, but `WRITES_LOST` stays and still advises bringing that disk back.
With real processes it stayed in 8 of 36 runs on 4758c70, and in 12 of 38 after N183, which may have made it likelier.

## Cause

A write reaches the replica before the leader's memo names it. So a sound memo lacked a write that its node had had, and passed for a restored machine's, whose loss no disk ends. The first guess, that the loss named a write in flight, was wrong.

## Fix

Only the writes that the peer has confirmed are evidence against its machine. The follower notes those from the start of the feed, with its next commit.

The first fix noted them when the feed ended. That took the story from 16 of 30 seeds to none, but left 7 of 30 if both nodes lost power. Now none is left.

## Tests

`a_loss_ends_when_a_disk_that_failed_under_load_comes_back`, `a_loss_ends_when_a_disk_comes_back_that_failed_as_both_nodes_lost_power`, and against the opposite error, `a_crash_does_not_forget_which_writes_of_the_replica_the_peer_had_confirmed`.

## Cost

A note of about 25 bytes in the follower's commits, until its switch. A level pair pays nothing. A crash can take the last such note back, so a machine that is then restored to within those last writes looks like one that was only switched off.
