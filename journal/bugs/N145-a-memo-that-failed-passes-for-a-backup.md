# N145: A memo whose last write failed or landed late passes for a backup

Status: fixed
Found by: an independent tester of the histories, who attacked the fix of [N123](N123-a-backup-that-is-written-over-the-files.md). No release has this bug.

## How it showed

Node a was down, and b sold alone. The file system with b's memo stalled for 4 s, or was a btrfs that filled up, and b was restarted.
It said `OLD_DISK` and sold nothing until an `accept`. When a returned, both reported a loss, though nothing was lost.

## Cause

N123 took any memo whose file is later than its last save for a backup. But a write that waits out a stall lands with a later time, and on btrfs one that fails still sets the time. The daemon that would have saved again had ended.

## Fix

After each durable save, and before it is reported, the file `memo-stamp` beside the memo is given that save's time. The time is stated, so it does not matter when that call lands.
A late write is the node's own unless the stamp is later than the newest memo in the file. No fault makes it so, not even a power loss within a save.
A restore does: it either skips the stamp, which then names a later save, or writes over it, which gives it the present time. A restore that keeps the files' times is told as before, since it leaves the memo's two times apart and no write does. Without a stamp, the rule of N123 holds unchanged.

A note in the store that the memo is late was considered instead. It cannot be written if one disk holds both, or if the daemon is killed in the stall's first half second.

## Tests

`a_memo_whose_last_write_failed_or_landed_late_is_no_backup`, with real processes, and `a_write_that_leaves_only_its_time_is_no_restore_but_one_that_takes_a_save_back_is` fail without the fix. The tests of N123 are unchanged.
The first cases were run again with `fsfreeze` and with a full btrfs.

## Cost

There is one more file, and each save sets its time. No format changes, and an older version ignores the file.

## What it cannot do

A memo that is written back without its times goes unnoticed if no later save was stamped and the stamp is not written over. The sales that it lacks were then acknowledged while the memo's disk was failing, which X5 already excepts.
Since [N149](N149-a-restore-after-a-power-loss-took-the-stamp.md) the stamp also holds a line, and is synced in each save, so that a power loss cannot take it back.
A stall that began within the stamp's own save still passed for a restore until [N179](N179-a-stall-within-the-stamp.md).
