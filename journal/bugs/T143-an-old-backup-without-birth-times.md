# T143: Without birth times, a restored backup from 0.2.0 serves old data

Status: open
Found by: an independent test of the fixes.

## How it showed

On ext4 with inodes of 128 bytes: a cold backup under 0.2.0, an upgrade, a sale, and a restore with the peer down. The node said only
`WAS_DOWN`, and served the older block.

## Cause

By reading: 0.2.0 recorded no home there, so `is_copy_in` has nothing to compare.

## Fix

None has been tried. A ledger without a home could count as a copy if the memo may be a backup.

## Test

None yet. It needs the real 0.2.0.
