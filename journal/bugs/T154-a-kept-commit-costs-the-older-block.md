# T154: A torn sector costs the older block again, beside a snapshot or a write of the replica

Status: fixed
Found by: an independent test of [T116's fix](T116-a-blind-start-drops-commits.md), which caused it. No release has it.

## How it showed

A power loss left a sector of an unanswered lone write unreadable, as a backup began. The block gave EIO for good.

## Cause

The start kept that commit for its other version, and counted on a repair. But no peer has a lone write.
The tests had no commit with both.

## Fix

Such a commit is kept only if no block of the volume is among the unreadable ones.

## Test

`a_torn_sector_costs_no_older_sale_beside_a_snapshot`.

## Cost

A part of T116 is open again.
