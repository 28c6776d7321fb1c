# T20: After a kill, a trim of holes counts as written (N472)

Status: fixed
Found by: an independent test of fresh schedules.

## How it showed

A merge left the other side's sales out of the volume.

## Cause

A write in doubt marked its whole range.

## Fix

At its first meeting it marks only what `Changed` has. The fix has had no independent test.

## Test

A story of the simulator.

## Cost

None.
