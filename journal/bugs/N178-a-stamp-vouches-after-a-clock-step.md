# N178: After the clock is set back, the stamp vouches for a restored memo

Status: fixed
Found by: an independent tester of the fix of [N173](N173-a-touched-memo-stops-the-sales.md), which caused it. No release has the stamp.

## How it showed

Both nodes were stopped, and b was backed up. Its clock went back by 12 s, and it sold alone while the clock was behind the backup's last save.
Its directory was then restored with `rsync -a --inplace`, beside a new data disk or a snapshot of the old one. Both nodes served the old volume with good health, and no loss was reported.

## Cause

While the clock is behind, a save's sequence is only counted on, and 1,024 counts make a microsecond. The stamp named a save by its time alone, so it went on naming the backup's.
It also kept its size and date, so `rsync` skipped it. Since N173, such an untouched stamp vouches for the memo.

## Fix

The stamp's line also has the save's whole sequence, and it vouches for no memo with a lower one.

## Tests

`a_stamp_does_not_vouch_for_a_backup_from_before_the_clock_was_set_back` fails without the fix. The first case was run again with a new disk and with a snapshot, and both nodes report the loss.

## Changed tests

`a_stamp_counts_after_a_slow_sync_or_a_power_loss_but_not_once_it_is_put_back` calls `set_stamp` with its new arguments, for the same save. No assertion has changed.

## Cost

The line has a third field. A line without it is judged by its times, as before.
