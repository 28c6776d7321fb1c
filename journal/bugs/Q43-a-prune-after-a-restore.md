# Q43: After a `restore`, `prune` removes a side of a divergence

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

An operator resolved, restored an earlier backup, and released the copies. The next backup claimed to follow the winner's last, which the next prune removed.

## Cause

An import's history has the writes whose data it replaces. And the note of a restore was believed after the volume had been replaced again.

## Fix

The node says whether an import lies between, and such a backup is set aside. The note names a write, and counts only while the volume has that write's data.

A record of 829a8b69 may make that false claim, and has no `lineage`. A prune keeps the backup that it follows if its tip has a new generation, and its audit log an `import` or a `switch` since
an hour before that backup. The sender's log has one of the two, whichever node imported.

## Cost

The last backup before each import stays until `--drop`. With records of 829a8b69, so may one before a resync. Such a backup is kept, but `list` does not call it set aside.

## Test

`a_backup_whose_data_a_restore_or_an_import_has_replaced`, `a_restored_backup_is_not_followed_once`, and `what_829a8b69_has_sent_and_pruned`.
