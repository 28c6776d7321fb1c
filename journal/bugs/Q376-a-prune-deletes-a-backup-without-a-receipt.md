# Q376: `prune` deletes the data of a backup that has lost its record and has no receipt

Status: fixed; `check` fails only after an hour
Found by: a review, as the rest of Q234.

## How it showed

A record went missing before any prune had seen it, and its sender had left no receipt. Three days after the depot gave the plan up, a prune deleted its data.

## Cause

Such a backup looks like one whose sender was killed just before its record, and time alone decided.

## Fix

Its data now stays until a whole backup's `earlier_tip` has all of its writes, or until `--drop`. Then no sale goes with it.

`check` fails for it once its last object is an hour old, by the checking machine's clock, unless a whole backup has its writes (`Survey::overdue`). A copy counts too.
To fail at once was rejected: a check that runs beside a sender would fail in the second before each record. Until then, and if its writes are safe, `check` only names the backup.

## Cost

A plan that was given up just before its record keeps its room and its base, until a later backup has its writes.
If a sender is killed just there, and neither node goes on for an hour, `check` fails until one does or the backup is dropped.

## Test

`a_plan_that_is_given_up_with_all_of_its_data_stays_until_a_backup_has_its_writes`, `a_missing_record_without_a_receipt_fails_a_check_after_an_hour`,
`a_missing_record_without_a_receipt_stops_a_restore_and_fails_a_later_check`
