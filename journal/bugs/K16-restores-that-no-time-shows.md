# K16: A restore goes unnoticed without birth times, or with a clock that is behind

Status: open in part
Found by: a review of 0.2.0's own records.

## How it showed

On an ext4 with inodes of 128 bytes, a node that was restored from a backup did not count as an old disk. A memo that was put back while the clock was far behind passed for the original.

## Cause

Without a birth time the store's files had no identity at all, although the seal's time was there. And only a time after the memo's last save counted as a change. No test used such a file system or clock.

## Fix

The seal's time alone names the files there. A memo and a stamp whose times are over 25 hours before their last save have been put back.

## What is left

A memo that is put back by itself while the clock is less than that behind its backup. A power loss can take back a day of a file's times under `lazytime`, and must not pass for a restore. If the memo is written over in place, those two runs leave the same bytes and times.
A new file could be told by naming its birth in the stamp. That was not built.

## Tests

`a_backup_is_recognised_on_a_file_system_without_birth_times` and `a_backup_that_is_put_back_while_the_clock_is_far_behind` fail without the fix.

## Cost

Without birth times a clean stop cannot be proved, so a `chown` of a stopped node counts as a restore there.
