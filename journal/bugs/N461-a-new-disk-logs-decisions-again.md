# N461: A new disk logs each snapshot and `settle` again

Status: fixed
Found by: the promise check.

## How it showed

After a new data disk, that node's audit log had each living snapshot's `take` and each `settle` a second time, with the time at which the disk had heard of them.

## Cause

The store decided what was news, and the log outlasts the store. Only resolves and releases of copies were checked against the log itself.

## Fix

The same check now covers `settle`, and a snapshot's taking, renaming and release, which an old disk would repeat.

## Tests

`a_new_data_disk_logs_no_snapshot_or_settlement_again`, with real processes.
