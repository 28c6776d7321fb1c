# T233: A restore in the same second as a clean stop serves old data

Status: fixed
Found by: an independent test of [T143's fix](T143-an-old-backup-without-birth-times.md).

## How it showed

On ext4 with inodes of 128 bytes: a clean stop, and at once `rsync -rc --inplace` of a cold backup from 0.2.0, with the peer down.
The node said only `WAS_DOWN`, and served the older block.

## Cause

The proof of a clean stop names each file's identity, length and time. Times are whole seconds there, so the restore changed none
of them. Nor did that backup have a `stopped` to put over the new one. The proof held, and overruled the memo's times.

## The first fix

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

## What that left

An independent test of the fix found two things. Both need whole seconds and a race, and neither has a test.

- A backup that is taken in the second of the stop, and restored with its times, still serves old data. 0.2.0 does so too.
- A `chmod` during the stop's wait now counts as a restore. The fix stays, since serving old data was worse.

## The fix

The proof names the memo's last sequence, and the stop no longer waits. The last save moves the stamp to a new inode, so the backup's stamp
is told by its mark ([two-syncs](../two-syncs.md)). The sequence is in `data/stopped`, which 0.3.0 does not read, so that release still takes the proof.
`a_proof_of_a_clean_stop_does_not_vouch_for_an_earlier_memo_with_the_same_times` has the first case. The second went with the wait.
