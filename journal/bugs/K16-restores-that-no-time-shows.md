# K16: A restore goes unnoticed without birth times, or with a clock that is behind

Status: open in part
Found by: a review of 0.2.0's own records.

## How it showed

On an ext4 with inodes of 128 bytes, a node that was restored from a backup did not count as an old disk. A memo that was put back while the clock was behind passed for the original.

## Cause

Without a birth time the store's files had no identity at all, although the seal's time was there. And only a time after the memo's last save counted as a change. No test used such a file system or clock.

## Fix

Without birth times, the seal's time alone names the files. The proof of a clean stop goes by file handles there, which have the generation of each new inode. A memo that was found to be a backup keeps that in an attribute.

A memo gives `MEMO_LOST` if its stamp names a later save ([K61](K61-a-flipped-bit-in-the-memo.md)). So it does if the stamp is older than its floor: a time of that file which was synced before the line named it. No power loss can take that back.

Since 0.4.0 the stamp also names its own inode, which it leaves a second after a save, at each start's first save and at a stop ([two-syncs](../two-syncs.md)).
A stamp that is put back then names another inode, whatever the clock says. `a_backup_whose_times_are_right_is_told_by_the_stamps_mark` shows it.

## What else was tried

The first fix had no file handles, so a `chown` of a cleanly stopped node counted as a restore, against G53. It found only a clock that was 25 hours behind, since a power loss can take back a day of a file's times under `lazytime`.
Naming the memo's birth in the stamp misses a restore in place. Holding its time of writing against its time of change misses one without times.

## What it cannot do

[N123](N123-a-backup-that-is-written-over-the-files.md)'s limit remains: both files are put back while the clock shows the time of their last save. It now also takes a crash within a second of the first save after the backup, or a disk with no room for a new inode. Only a new inode for every save would part that from a crash.
A backup of 0.3.0 has no mark, and for it that moment is 12 s wide if the machine is restarted, or its clock set, between the restore and the start. Otherwise the stamp's time is of this boot, and so no power loss has taken it back. For one from 0.2.0, whose stamp has no floor, it is 25 hours. [Q341](Q341-an-earlier-releases-memo-is-put-back.md) closes both wherever the stamp keeps its attributes.
A file system with neither birth times nor file handles cannot prove a clean stop. ext4 and XFS always have handles.

Two runs show what the rest would cost. A node is backed up, and then:

1. It crashes.
2. It answers one sale and crashes, and the backup is written over its files, with a clock that hides that.

If the sale has changed only bytes of files that existed, the restore undoes it all. Inodes that are made ahead do not help, since the backup has those too.
So the sale must wait for a durable change to the file system's own records. That took [1.1 to 3.2 ms in place of 0.12 to 0.29](K30-a-chown-after-a-crash.md#the-options), and a lone sale after a rest would always pay it.
`a_backup_is_told_although_the_stamp_has_kept_its_inode` is expected to fail. With a clock that has been set back behind the last save, as there, no time shows a restore at all.

## The gaps

With [Q3](Q3-a-stamp-that-may-be-behind.md) and [Q341](Q341-an-earlier-releases-memo-is-put-back.md), three are left. In each, later sales go unreported if their data is gone too, and the other node has never heard of them.
They are bugs, and no limit of two nodes, since a third sync or a new inode for each save would close them.

| The backup is from | And then | It is missed if |
|---|---|---|
| A burst of writes with no pause of 250 ms | The power fails, and every sale since the backup was answered within 250 ms of the first | Release 0.3.0 makes the next start. Or the memo's file system was synced in that burst, and is mounted again without a reboot |
| Any time | The node crashes within a second of its next save, or ends in any way on a disk with no room for a new file | The memo and its stamp are written over in place, with the clock within about a second of the backup's time, or after it had been set back behind the last save |
| Release 0.3.0 or earlier | The restore removes the stamp's extended attributes, or this release has never set them | The same, with the clock up to 12 s behind the backup's time and a reboot or a change of the clock before the start. For 0.2.0 any clock that is up to 25 hours behind will do. Where file times are whole seconds, so is one from the second in which that release stopped |

## Tests

These fail without their part of the fix: `a_backup_is_recognised_on_a_file_system_without_birth_times`, `a_cold_backup_that_is_of_files_without_birth_times` and two that begin `a_backup_that_is_put_back_while_the_clock`. The attribute has no test.
A third, `a_backup_that_is_put_back_while_the_clock_is_five_seconds_behind_is_found_too`, builds a stamp of 0.3.0.

## Cost

One save in 10 s waits for one more sync, with the journal of the memo's file system. The stamp has a fourth field, which 0.2.0 passes over.
If 0.3.0 loses power and this release makes the next start, a clock that is behind can raise a needless `MEMO_LOST`.
