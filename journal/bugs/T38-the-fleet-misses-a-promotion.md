# T38: The fleet misses a divergence that `promote` has made

Status: fixed
Found by: an independent test of the clients.

## How it showed

In a cut, one node sold and the other promoted a snapshot. `fleet status` said `separated`, and `fleet
resolve` said `unchanged` and exited 0.

## Cause

`are_diverging` went by `changed_blocks`, which a promotion sets to zero.

## Why the checks missed it

The fleet's tests diverged only by writes.

## Fix

The status has `promoted`, and the fleet counts that as a write.

## What else was considered

Counting the promotion in `changed_blocks` would change what `diff` and the resync go by.

## Test

`a_promotion_in_a_cut_counts_as_that_sides_write`.

## Cost

One more field in the status. A node that still runs 0.2.0 does not report it.
