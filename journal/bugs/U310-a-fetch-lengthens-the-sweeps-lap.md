# U310: A fetch lengthens the sweep's lap, and the sales are rationed

Status: fixed
Found by: a resync of 10.5 GiB beside 15,000 writes/s, onto a disk with 14 GB free.

## How it showed

The target rationed the mirrored writes, although its disk had no latency. The slowest 1% took 294 ms. The source left it as too slow ten times, and getting level took 1.06 of the split.

## Cause

The cursor earns its way in segments, by their number at the time. A fetch into an empty map keeps adding segments just ahead of it, while most of the log belongs to the last, which the fetch has yet to reach.
So the lap grew longer than the log, and the sweep did not know that it was behind. A log that can grow hid that.

## Fix

A segment that a fetch adds ahead of the cursor brings its own credit. And the log's length now counts towards the arrears, whatever the credit says. [The figures](../fetch-tail.md#the-cursors-lap).

## Tests

`a_fetch_into_an_empty_map_does_not_let_a_log_that_cannot_grow_run_short` failed before.
