# T40: The audit log has entries twice, or fails its own check

Status: fixed
Found by: independent tests of the operator's tools and of the clients.

## How it showed

After a new data disk, the growth and each copy were logged again. With 291 operators, the untouched log no
longer verified.

## Cause

N461's check against the log left out `grow` and `copy`. A setting was logged whole, old and new, and the
reader took lines of at most 64 KiB.

## Why the checks missed it

N461's test counted only its own two events, and no test had a long setting.

## Fix

Growths, copies and doubt copies are checked against the log too. Of a value over 8 KiB, an entry has the part
around the change. The reader takes long lines, so the logs that 0.2.0 wrote verify again.

## What else was considered

Only raising the limit would let a crash leave a torn tail longer than the 64 KiB that pass for one. Logging
only the difference of every list would change the entries that scripts read.

## Test

`a_new_data_disk_logs_no_growth_or_copy_again`,
`a_change_among_hundreds_of_operators_is_logged_briefly_and_the_log_verifies`,
`a_setting_that_was_logged_whole_verifies_however_long_it_is`.

## Cost

The first copy of a run makes the log's thread read the old log once. An edit by hand that changes more than 8
KiB of one value is logged only in part.
