# N98: `export` and `promote` wait without end if the disk fills or hangs under them

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

The disk filled just before an `export` or a `promote`, and the command never returned.

## Cause

Both are answered once their commit is durable or has failed. On a disk that is full or hangs it is neither. The same held for `accept`, `empty` and the `release` of a copy of writes in flight.

## Fix

A freeze that is not durable when the disk goes out of service is taken back, and the export is refused (`node/commands.rs`).
A decision cannot be taken back, since its commit may yet arrive. So the command fails once the disk has been out for 3 to 6 s, and says that the decision may still take effect (`daemon/handle.rs`).
`twinvol fleet` has a time limit of its own.

## Tests

In `hangs.rs`: `an_export_whose_disk_hangs_under_it_says_so` and `a_promotion_whose_disk_hangs_says_so_and_takes_effect_once_that_is_back`. Both fail without the fix.

## Cost

An export that has just begun does not outlast a stall of `disk_timeout`.
