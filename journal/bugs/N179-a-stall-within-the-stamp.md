# N179: A stall within the stamp's save, and a kill, pass for a restore

Status: fixed
Found by: an independent tester of the fixes of [N145](N145-a-memo-that-failed-passes-for-a-backup.md) and [N149](N149-a-restore-after-a-power-loss-took-the-stamp.md). No release has this bug.

## How it showed

Node a was down, and b sold alone. The file system with b's memo was frozen for 1.7 s, and b was killed meanwhile.
After about one such stall in 18, b said `OLD_DISK` and sold nothing. When a returned, both reported a loss, though nothing was lost.

## Cause

A call that waits out a stall lands when the stall ends, even after a kill. One thread writes the memo and another the stamp, so each could have a call waiting.
If the stall began after the stamp's first call, both files were changed late, as by a restore.

## Fix

The two threads take turns: the memo's write and the stamp's three calls exclude each other. The syncs of a save do not.
So a stall makes only one file late. A late memo has an untouched stamp to vouch for it, and a late stamp beside a timely memo is made anew at the start.
The memo's write reads the clock once it has its turn. What a start takes for a restore has not changed.

## Tests

`while_a_change_to_the_memo_or_its_stamp_is_stalled_none_to_the_other_begins` fails if either thread does not wait for its turn.
The first case was run again with 272 stalls and kills on XFS, ext4 and btrfs, and none raised the alarm.

## Cost

A write of the memo may wait for three calls that as a rule only touch the cache. That was not measured. If they stall, the memo is late, as when its own write stalls.

## What it cannot do

Two faults in a row still raise the alarm: a stall makes one file late, and before the node has changed that file again, a second stall and a kill, or a torn save, do the same to the other.
A restore of both files without their times leaves the same memo and stamp, and may have taken sales back.
