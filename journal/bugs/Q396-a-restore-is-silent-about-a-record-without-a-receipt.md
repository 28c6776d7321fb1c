# Q396: `restore` passes over a lost newest record that has no receipt

Status: fixed
Found by: an independent tester.

## How it showed

829a8b69 had sent the backups, and the newest record went missing. `restore` exited 0 with no word of it, and without its sale.

## Cause

That build sends no receipts, so this looks like a sender that was killed just before its record, as in Q376.

## Fix

Without `--backup`, `restore` refuses beside a backup that has all of its data and no record, unless a whole one has its writes or sets it aside (`survey.rs`).

At first it only warned, so as not to stop the restore of a depot that burnt just before a record. But that stop costs one option, and a warning beside exit 0 can cost sales.

## Cost

It reads the small objects of each unfinished backup. It also refuses in the moment between a running sender's last data and its record, and after a sender that was killed there.

## Test

`a_restore_does_not_pass_over_a_missing_record_without_a_receipt`, `a_missing_record_without_a_receipt_stops_a_restore_and_fails_a_later_check`
