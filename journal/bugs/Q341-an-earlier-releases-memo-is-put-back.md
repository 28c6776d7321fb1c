# Q341: An earlier release's memo passes for current if the clock is behind

Status: open in part
Found by: a review of [K16](K16-restores-that-no-time-shows.md).

## How it showed

A node was backed up under 0.3.0, upgraded, and sold alone. The backup was written over its files while the clock was up to 12 s behind the backup's time, or 25 hours for one of 0.2.0. Nothing reported the later sales.

## Cause

Such a stamp has no mark, so only times could show that it had been put back.

## Fix

Each new inode of the stamp keeps the sequence of its first line in the attribute `user.twinvol.first`. Writing over the file leaves that alone. An earlier release's line that names an older save has therefore been put back.
A line that 0.3.0 writes after a downgrade names a later save, and raises no alarm.

To distrust every line without a mark would have made each upgrade a possible loss. The inode's birth time would do without an attribute, but a clock that was fast at `init` would make it a false alarm.

## Cost

One more call as the stamp gets a new inode, which a busy node does once a second, on the stamp's own thread.

## What is left

The old limit stands without extended attributes, if the restore removes them as `rsync -X --inplace` does, or if this release has never saved on that node.

## Tests

`an_earlier_releases_backup_is_told_whatever_the_clock_says` fails without the attribute. `an_earlier_release_that_has_run_since_is_no_restore` guards against a false alarm.
