# T233: A restore in the same second as a clean stop serves old data

Status: open in part
Found by: an independent test of [T143's fix](T143-an-old-backup-without-birth-times.md).

## How it showed

On ext4 with inodes of 128 bytes: a clean stop, and at once `rsync -rc --inplace` of a cold backup from 0.2.0, with the peer down.
The node said only `WAS_DOWN`, and served the older block.

## Cause

The proof of a clean stop names each file's identity, length and time. Times are whole seconds there, so the restore changed none
of them. Nor did that backup have a `stopped` to put over the new one. The proof held, and overruled the memo's times.

## Fix

If a file's time is a whole second, the stop lets that second pass before it writes its proof. Any later write that does not set the time back then shows.
A daemon that is killed meanwhile leaves no proof.

## What else was weighed

Such a proof could count for nothing. But then every `chown` of a stopped node would pass for a restore there.
A hash of the memo in the proof would have changed its format.

## Test

`a_restore_right_after_a_stop_is_found_out_where_times_are_whole_seconds` fails without the fix, if the machine gets from the
start to the restore within one second. Earlier tests there waited a second before each restore. The first case was run again.

## Cost

On such a file system the daemon ends up to 1.05 s later.

## What is left

An independent test of the fix found two things. Both need whole seconds and a race, and neither has a test.

- A backup that is taken in the second of the stop, and restored with its times, still serves old data. 0.2.0 does so too.
- A `chmod` during the stop's wait now counts as a restore. The fix stays, since serving old data was worse.

To put the memo's last sequence number into the proof should end both, and the wait. That changes a format, and was not tried.
