# Q442: The oracle misses that a long zeroing is refused at once

Status: open, a mistake of the oracle
Found by: the simulator, in seed 6000000401528 `--lasting --with trims,impatience,snapshots`. 829a8b69 fails the same story.

## How it shows

A `NO_HOLE` zeroing of 281 blocks gets ENOSPC on a node whose disk has no room left. The oracle calls that error needless.

## Cause

Such a zeroing of over 1 MiB fails at once if it cannot fit, so that it does not fill the disk ([W10](W10-no-hole-reserves-nothing.md)). G54 allows that, also beside a peer that has room.
The oracle knows of a lack of room only from a disk's ENOSPC or from `DISK_FULL`, and this refusal has neither.

## What is left

The oracle was not widened. It would have to compare the length of such a request with the measurement that the node was given.

## Test

The story `a-long-zeroing-is-refused-at-once` lists the failure as known.
