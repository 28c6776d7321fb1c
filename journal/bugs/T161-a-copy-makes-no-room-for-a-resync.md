# T161: A copy makes no room for a resync

Status: fixed
Found by: an independent test of [T134](T134-a-copy-shrinks-onto-a-rotten-block.md)'s fix, which made it common.

## How it showed

The link was reset as a copy began to shrink. In 7 of 12 runs that node then stayed too full to mirror, although the copy pinned 70 MiB.

## Cause

A copy shrank only for a write that found no room. A resync first asks whether it fits, and never got that far. Before T134's fix, the first slice had as a rule gone before any reset. No test had a node with a copy fall behind on a measured disk.

## Fix

A copy gives up what a resync lacks, each slice read by the keeper. It gives up nothing if all that it pins would not be enough, or for a diverged peer's version, or for another copy.

## Test

`a_copy_makes_room_for_a_resync_but_only_as_much_as_helps` fails without the fix.

## Cost

Those blocks of the copy are on one disk, in place of the new sales.
