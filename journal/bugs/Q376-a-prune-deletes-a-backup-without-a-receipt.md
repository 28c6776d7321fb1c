# Q376: `prune` deletes the data of a backup that has lost its record and has no receipt

Status: fixed; `check` still only tells of it
Found by: a review, as the rest of Q234.

## How it showed

A record went missing before any prune had seen it, and its sender had left no receipt. Three days after the depot gave the plan up, a prune deleted its data.

## Cause

Such a backup looks like one whose sender was killed just before its record, and time alone decided.

## Fix

Its data now stays until a whole backup's `earlier_tip` has all of its writes, or until `--drop`. Then no sale goes with it.

`check` cannot fail for it without failing after each such kill too, which O75 calls harmless. So it names the backup, and exits 0.

## Cost

A plan that was given up just before its record keeps its room and its base if a new generation began before the next backup.

## Test

`a_plan_that_is_given_up_with_all_of_its_data_stays_until_a_backup_has_its_writes`. Expected to fail: `a_missing_record_without_a_receipt_fails_a_check`.
