# N131: A loss gives too late a time after two restores within one second

Status: open
Found by: a review of what [N73](N73-three-grave-stories-with-restores.md) had left.

## How it showed

In the simulator, both machines went back to before a sale, and were level again within the very second in which their first life last was. One was backed up then. Later only that backup was left, beside the first life's memo.
The loss was reported, with an unknown size, but its time was later than that sale.

## Cause

Times of being level are in whole seconds. `may_be_too_late` takes a volume from the same second for a backup of the lost one, if it has any write since that last started.

## Tests

`a_backup_of_another_life_from_the_same_second_gives_no_time` is expected to fail.

## Attempts that failed

If only an earlier second counts, that test passes. But a true backup from a busy volume's last second then gives no time, which `a_day_of_mirrored_sales_is_not_reported_as_the_one_block_that_was_written_alone` demands whenever its sales are quick enough. That is much the likelier case.
To demand that the lost volume has all the survivor's writes would still miss a second life that has made none of its own, so it was not built.

## What is left

Times in milliseconds would end it, and change the ledger, the memo and the hello.
