# U340: A slow disk takes the processors too

Status: fixed
Found by: the storm of 310 pairs on one disk.

## How it showed

At 1,500 writes a second in all, a write waited 340 ms for the disk, and cost 14 ms of CPU time and 200 context switches.

## Cause

The only writer pinged its peer every 4 ms for as long as a write waited. Each ping wakes the nodes three times.

## Fix

While the link shows no fault, the time between two pings doubles, from 8 ms to a twentieth of the patience. See [the processor's share](../processor.md).

## Test

`costs::a_write_that_waits_for_the_peers_disk_seldom_wakes_the_nodes`, in the simulator.
