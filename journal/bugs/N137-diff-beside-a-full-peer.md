# N137: `diff` leaves out blocks of a promoted copy while the other disk is full

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node promoted a copy, and its peer's disk was full. `diff` on that node exited 0, and listed on neither side a block in which the two volumes differed.

## Cause

After a promotion the marks count from the copy, which the peer's volume may never have been. All blocks with data then count as changed, but they are added only as the feed lists them, and a full peer is not fed.

No copy lacked the block in its map. A `resolve` is refused until both feeds have started, and by then the marks are complete.

## Fix

`diff` is refused for want of room in that state, as `resolve` is.

## Tests

`promote::diff_leaves_out_no_block_of_a_promoted_copy_beside_a_full_disk` fails without the fix, and also checks the copy that a later `resolve` makes.
Its first form promoted only once, and passed without the fix, since the marks were sent before the disk was found full.

## Cost

A node that has promoted a copy, or whose peer is an old backup, may give no `diff` until the other disk has room.
