# L15: two full disks give up the same blocks of a copy

Status: fixed
Found by: the review of fd06d48.

## How it showed

A pair's disks are of one size, so they filled together, and each gave up the surroundings of a divergence copy. The loser's database in it was then malformed on both nodes, and each node advised trying the other.

## Cause

Each node decided for itself, and took the other's copy for granted.

## Fix

The node whose name sorts first never gives up any of a copy. That needs no agreement, so it holds in a cut too. The second does so only if the first is known to have the copy, and its disk was in service at the last meeting.
The ledger keeps that across a restart; an independent tester found that the first form of this fix forgot it.
The second node counts what it could still give up as room when it tells its peer, so that a full first node leaves the writes to it.
The runbook's search for missing sales now checks that the copy is readable, and ends at the first step that fails.

If the first node's machine dies without a word, the second takes that for a cut, and may give up its part. That is two faults, and ends as if the disk had died just after the giving up.
To refuse would fail the sales of every cut in which the second disk fills, although the first node still had the copy.

## Tests

`of_two_full_disks_one_keeps_the_whole_copy` and `a_copy_counts_as_on_one_disk_while_the_other_is_out_or_has_yet_to_get_it`. Both fail without the fix. The original case passes.

## Cost

On the first node a full disk now fails writes, where it used to give up a copy's surroundings. While linked, its clients are served through the second; in a cut they get ENOSPC until somebody makes room.
What the second node has given up stays on one disk until it has room to fetch it again ([N125](N125-a-copy-that-gave-way-stays-on-one-disk.md)).

## Changed tests

For one landing, the linked half of `of_two_full_disks_one_keeps_the_whole_copy` did not demand that anything was given up. It had failed because a full leader did not leave the writes to the second node.
That is mended, and the test demands it again, and also that a sale then succeeds.
