# T73: Overwritten data passes for damaged

Status: fixed
Found by: `a_node_is_small_again_after_a_heavy_load`, which failed now and then.

## How it showed

With no fault, a node kept 6 MiB too much for a minute. Its sweep stood still with 2,048 blocks that it took for unreadable. Only builds with [T1's fix](T01-the-sweep-zeroes-what-it-cannot-read.md) had it.

## Cause

A write displaces a block that a visit has yet to move, and the block's zone is used again. The visit then reads other bytes. That did no harm until it began to check them. The allocator, the threads and the crowds were wrong guesses.

## Fix

A move from the log that cannot be read is dropped if the recent changes no longer have that block there. What displaced it is logged before the visit, so no crash needs it.

## Test

`data_that_is_overwritten_under_a_visit_is_not_taken_for_damaged`: 98 of 100 blocks before.

## Cost

One lookup for each such move.
