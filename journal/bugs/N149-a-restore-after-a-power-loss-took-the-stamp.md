# N149: A restore goes unnoticed if a power loss has taken the memo's stamp back

Status: fixed
Found by: a review of what [N145](N145-a-memo-that-failed-passes-for-a-backup.md) had left.

## How it shows

A node is backed up, sells alone, and loses power within half a minute. Before it starts again, the backup is written over its files without their times, and `memo-stamp` is skipped. The sales are gone, and no loss is reported.

## Cause

The stamp is not synced, so it may again name the backup's save. The memo's late time then passes for a write of the node's own that failed.

## Fix

The stamp counts only if nothing can have set it back. It now holds one line: the id of the boot that set it, and the time at which that line was written.

- A stamp of another boot does not count, since a power loss may have come between.
- Nor does one whose inode has changed over a second after both its date and its line. A restore that kept the stamp's time, and not the memo's, went unnoticed without any power loss. The line is written again after a slow sync, so that a stamp which is merely late still counts.

Without a stamp that counts, a late memo is a backup, by the rule of [N123](N123-a-backup-that-is-written-over-the-files.md).

The opposite mixture was a gap too. If a restore kept the memo's times and not those of `data/blocks`, and skipped the seal, the node served the old volume until it met its peer.
The seal is now broken if the memo has been touched, and the blocks written, after the memo's last save.

A sync of the stamp was considered instead. It would add a commit of the file system's journal to every reply.

## Tests

`so_is_one_whose_stamp_a_power_loss_took_back`, `so_is_one_that_keeps_the_time_of_the_stamp_and_of_no_other_file` and `so_is_one_that_keeps_the_times_of_the_memo_and_of_no_other_file`, with real processes, fail without the fix.
`a_stamp_counts_after_a_slow_sync_but_not_once_it_is_put_back_or_of_another_boot` covers the stamp alone. No test cuts real power: the first writes another boot's id into the stamp.

## Changed tests

The test that was expected to fail set the stamp's time back by hand, which also changes its inode. That is what a restore does, and not a power loss, so its steps are now the second test above.
Both now demand `WRITES_LOST` of both nodes, where it asked for a loss on one.

## Cost

Each save reads the stamp's line. It is written once in a boot, and after a sync that took over half a second. An older version ignores it, and an empty stamp does not count until the first save.

There is a needless `OLD_DISK`, and a needless loss if the peer was down too, when the memo's last write failed or landed late and the machine is rebooted before another save succeeds. `accept` ends both, and nothing is lost.
That run and this bug's leave the same: a memo and a stamp of one save, and a later time on the memo's file. One needs no operator and the other has lost sales, so the node tells the operator.
The same alarm follows a `chown` of a stopped node's memo alone, if the blocks were written over a second after its last save.

## The memo's own disk

The first fix left one case. If the memo's disk alone lost power and was mounted again without a reboot, the stamp went back and still counted.
The line now also names the mounting of its file system (`disk/mounting.rs`). For ext4, XFS and btrfs that is the inode of the file system's directory in `/sys/fs`, which is new each time that it is mounted afresh.
The mount's own id would not do: each start of the service gets its own mounts, so the stamp would never count, and N145 would be back. It is used only on other file systems, and where neither is to be had, the stamp does not count.

`so_is_one_whose_stamp_went_back_with_its_own_disk_in_the_same_boot` sets a real ext4 image back, and fails without this. `a_stamp_still_counts_under_another_mount_of_a_file_system_that_has_stayed_mounted` covers the three file systems.
The test of the stamp alone was changed, because its lines had the old form and would all have been refused for that. They now have the new form, each with one fault, and there is one more for another mounting.

It costs three or four more system calls in each save, which was not timed. The needless alarm under "Cost" now also follows if the memo's disk is mounted afresh after a failed write, by the same argument.
On a file system other than those three, any restart of the packaged service after a failed write brings that alarm.
