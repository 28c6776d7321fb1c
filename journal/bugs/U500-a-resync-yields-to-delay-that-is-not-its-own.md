# U500: A resync yields to delay that is not its own

Status: fixed
Found by: the run of 18 million blocks, whose resync took 983 s where it had taken 295.

## How it showed

On a machine whose writes stall now and then by themselves, a resync kept to one or two small batches. Pausing it did not lower the clients' p99.

## Cause

Each late write slowed it and then held the window, whatever had made the write late.

## Fix

[It learns in lulls how many writes are late anyway](../lulls.md), and answers only for the rest.

## Test

`stalls_that_come_anyway_leave_the_resync_what_the_other_writes_can_spare`, which the old pacer fails.
