# T130: A replica is given up on a reading that is minutes old

Status: fixed
Found by: an independent test of a fix for [K37](K18-a-replica-is-given-up.md), which caused it. No release has it.

## How it showed

A diverged node sold from its reserve, and a block rotted on its peer. The disk then filled, the replica went, and that sale was on neither disk.

## Cause

The fix had the peer read its blocks as soon as sales reached the reserve, and let that reading serve for ten minutes. It took the longer exposure for a cost, and its test had the block rot before the reading.

## Fix

It was taken out, and is in `experiments/reading-ahead.patch`. Reading again at the end would have left it no gain.

## Test

`a_block_that_rots_while_sales_use_up_the_reserve`.

## Cost

K37 was back, until the replica came to go in slices.
