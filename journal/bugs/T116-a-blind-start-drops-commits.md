# T116: A start during read errors drops commits that no memo names

Status: fixed
Found by: fresh schedules with bad reads: seeds 17001203450435, 17001203450808 and 17001203451307, and with `--restores` 17001203460906 and 17001300002422. It has not been tried on real daemons.

## How it showed

Up to 16 blocks at the log's end cannot be read throughout a start, and can be read later. Then:

- a snapshot that was reported as taken is not on that disk;
- its replica lacks a write that the peer has acknowledged, which is then on one disk;
- the node turns outdated and a false loss is reported, since it had sent the peer a write that it has now dropped;
- or the next start calls the log damaged, for good. In that story the node had 11 changed blocks.

## Cause

[K19's fix](K19-an-unreadable-end-of-the-log-is-overwritten.md) let a start write over an unreadable end if the memo names no write of the volume there. Such commits can hold more than that. The last case is a later head of the dropped chain, which was left in place and vouches for commits beyond the new end.

Its test had only the node's own sales there.

## Fix

The memo no longer excuses an unreadable end. A start goes on only if the memo carries the very commits that lie there,
and all after them was read. `attach` goes on only if it finds the last commit that the node saw durable.

The same mistake was in three more places. A torn commit before the unreadable one, or any commit that was put back,
made the start forget the error. And [T5's fix](T05-a-torn-sector-costs-the-older-block.md) dropped a commit with unreadable data
although it held a snapshot, or a sale in the replica. That is now kept, unless the block is the volume's.
Seed 17000000002406 then kept a torn commit, since only the last of its twelve reads had counted, and that one had failed.
Any wrong bytes count now (`wrong_bytes_show_a_torn_commit`).

## What was left in 0.3.0

A commit with an unreadable, unanswered write of the volume is still dropped whole. Keeping it was tried, and caused
[T154](T154-a-kept-commit-costs-the-older-block.md). To keep all but that write, a start would have to put the older block into each
version of that commit before it vouches for it. `a_snapshot_outlasts_an_unreadable_write_in_its_commit` was expected to fail.
It passed with [an attempt](N310-bad-sectors-under-the-next-commit.md#a-second-attempt) that was undone.

## What else was weighed

A lasting bad sector after the log and a passing error over an answered snapshot give a start the same reads.
To tell them apart, all that a node says would have to wait for a second commit, or for the memo. That is some thirty
places, among them each step of a meeting and of a resync. Refusing only beside a replica would have left the snapshots
and the decisions.

## Tests

`a_start_drops_no_snapshot_that_it_cannot_read` and `a_start_drops_no_sale_of_the_peers_that_it_cannot_read` put the error at
each place near the end in turn, so no timing can hide it. The story `a-blind-start-drops-a-snapshot` has lost its `known` line.
A story of 140 steps showed the ruined log with few seeds, and [T151](T151-a-dropped-write-was-sent.md) with one.
`a_blind_start_leaves_a_log_that_the_next_can_read` and that bug's test replace it.

## Cost

[N310](N310-bad-sectors-under-the-next-commit.md) is back: two lasting bad sectors there stop the start, as in 0.1.0.
So does a power loss that leaves both blocks of a head unreadable, unless the memo carries that commit.

## The fix in 0.4.0

A node now says nothing that relies on a commit until [the memo or the superblocks name it](../named-commits.md), and a start drops
no commit that either names. `a_snapshot_outlasts_an_unreadable_write_in_its_commit` passes.
