# T37: A write in flight is reported as lost (N474)

Status: fixed
Found by: an independent test of fresh schedules.

## How it showed

A false `WRITES_LOST` after the next cut.

## Cause

`settle_unsure` took the peer's replica as proof of the write.

## Fix

It leaves out what a meeting found in flight. The fix has had no independent test.

## Test

A story of the simulator.

## Cost

None.
