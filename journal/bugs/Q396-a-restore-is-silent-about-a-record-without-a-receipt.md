# Q396: `restore` passes over a lost newest record that has no receipt

Status: open; `restore` now tells of it
Found by: an independent tester.

## How it showed

829a8b69 had sent the backups, and the newest record went missing. `restore` exited 0 with no word of it, and without its sale.

## Cause

That build sends no receipts, so this looks like a sender that was killed just before its record, as in Q376.

## Fix

`restore` names each such backup before it asks to go on, unless a whole one has its writes (`survey.rs`).

It does not refuse. That would also stop the restore of a depot that burnt, or is still sending, just before a record, and O75 says that such a backup does not count.

## Cost

It reads the small objects of each unfinished backup.

## Test

`a_restore_is_told_of_a_backup_that_has_its_data_and_no_record_or_receipt`. Expected to fail: `a_restore_does_not_pass_over_a_missing_record_without_a_receipt`.
