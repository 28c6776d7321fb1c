# N131: A loss gives too late a time after two restores within one second

Status: fixed
Found by: a review of what [N73](N73-three-grave-stories-with-restores.md) had left.

## How it showed

In the simulator, both machines went back to before a sale, and were level again within the very second in which their first life last was. One was backed up then. Later only that backup was left, beside the first life's memo.
The loss was reported, with an unknown size, but its time was later than that sale.

## Cause

Times of being level are in whole seconds. `may_be_too_late` took a volume from the same second for a backup of the lost one, if it had any write since that last started.

## Fix

Only a volume that was last level in an earlier second counts as a backup of the lost one.

## Tests

`a_backup_of_another_life_from_the_same_second_gives_no_time` fails without the fix.

## Cost

If both disks go, and what is left is a backup from the very second in which the pair was last level, the loss has no time.

## Changed tests

`a_day_of_mirrored_sales_is_not_reported_as_the_one_block_that_was_written_alone` demanded a time even if its whole day fell into the backup's second. Whole seconds cannot tell that backup from one of another life.
Each case now runs twice. With sales in a later second, it demands a time within the same bounds as before. With the old timing, a time must be within those bounds if there is one.
