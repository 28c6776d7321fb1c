# N54: one writer diverges over a guest's write that was never acknowledged

Status: fixed
Found by: the independent check of the promises, at 1a0547d.

## How it showed

A node's disk hung, and its memo was on the same disk. Its client's write went to the peer, and then failed with EIO, since the memo could not be saved.
The node was power-cycled during a cut, and sold alone. The pair came back `diverged`, and `diff` said that the peer had written a block, although it never had a client. Nothing was lost.

## Cause

A leader counts a guest's write as its own lone write at once. A guest whose memo names such a write serves nothing alone. This one's memo named none.

## Fix

A guest that could still serve alone forwards no write until a save of its memo, begun after that write arrived, has succeeded (`Node::is_probing_memo`). If the memo is out, the write fails as before, and the peer never sees it.

The first version of that let a write which a hung memo had held up land on the peer's newer one, as `writes_that_wait_behind_a_hung_disk_do_not_land_late` showed.
A wait of more than half the link timeout now makes those writes late, as a stall of the data disk does, and the nodes meet again so that the leader knows.

The link, the power or the memo could still fail in the round trip of that first write. So a write that a guest sends before its memo durably makes it outdated is now a *trial* (`requests/writes.rs`).
A leader that has written nothing alone applies it as a write in doubt, like one that a cut has left in flight (`Versions::write_in_doubt`). The guest's memo then names it, and the guest sends it again.
That second try is a lone write, which takes effect only once, and only it is acknowledged. So whenever the leader has written for a guest, that guest is outdated. It becomes so at the same moment as before.

A trial that is never sent again ends like any write in flight: it stays if the leader's volume does, and otherwise goes into a copy of writes in flight.
A newer write could at first pass a trial, which was [N119](N119-a-guests-second-try-lands-on-a-newer-write.md).

## Tests

`a_guests_first_write_makes_no_divergence_if_the_power_fails_before_its_reply` was expected to fail, and now passes. `wherever_a_guests_first_writes_are_cut_off` moves the fault through both round trips. With trials switched off, both fail with a divergence.
`a_guests_first_sale_does_not_pass_for_a_write_in_flight_when_its_machine_goes_back` holds that an acknowledged write still counts. It guards the fix, so it passes without trials, and fails if a trial is acknowledged without its second try.

`a_write_that_fails_for_want_of_the_memo_makes_no_divergence`, with a memo that hangs and one that fails. It fails without the fix.
`a_first_write_that_waits_for_the_memo_does_not_land_on_the_peers_newer_one` holds the second part. It was not run on the first version.
The second version met again even when the disk was back, and then wrote alone; `a_first_write_is_not_made_alone_when_the_disk_and_the_memo_come_back_one_after_the_other` fails on it.

## Cost

The first write through the peer after a disk has gone out waits for one more sync of the memo. It and those that are sent with it also take a second round trip, commit and save. That was not measured.
A forwarded write has a new flag, in protocol 15.

## What is left

A trial counts as written at once if the leader has 2,048 writes in doubt already, or cannot read the rest of a block that it covers in part. The pair may then diverge as before, which errs on the safe side.

## Attempts that failed

To make the guest outdated before it forwards would turn the divergence into a node that cannot sell, which is worse.

## Changed tests

The story `a-first-write-that-no-memo-has` has lost its `known` line, and must now pass. Its guest's client was fenced for its own unanswered write, which is now only in flight.
With the kill after any of 4 to 22 events, some seeds failed before the fix. None does after it.
