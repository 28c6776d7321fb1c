# T143: Without birth times, a restored backup from 0.2.0 serves old data

Status: fixed
Found by: an independent test of the fixes.

## How it showed

On ext4 with inodes of 128 bytes: a cold backup under 0.2.0, an upgrade, a sale, and a restore with the peer down. The node said only
`WAS_DOWN`, and served the older block.

## Cause

0.2.0 recorded no home there, so `is_copy_in` had nothing to compare. The test of [K16](K16-restores-that-no-time-shows.md) made its backup with the new release.

## Fix

If a filled store has no home, its seal's time is held against its last note. A later seal makes the files copies. The first start saves that verdict, since its own note wipes out the trace. `export` goes by the same rule.

## What else was weighed

The memo's times could decide. But a new memo beside the right data disk would then count as a restore.

## Test

`without_birth_times_a_backup_from_0_2_0_is_recognised_and_an_upgrade_is_no_restore` fails without the fix. It gets a store with no home by hiding the seal. The first case was run again with the real 0.2.0.

## Cost

0.2.0 left no proof of a clean stop on such a file system. So a `chown` between its stop and the upgrade counts as a restore.
