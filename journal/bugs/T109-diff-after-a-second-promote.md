# T109: After a second `promote`, `diff` misses blocks that differ

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

The volumes differed in 256 blocks. On the node that had promoted twice, `diff` and `resolve` showed one.

## Cause

The differences only narrowed the marks, so a block that neither side had marked was dropped. By reading, the
replica keeps marks that count from the first promotion.

## Why the checks missed it

They promoted once before a `diff`.

## Fix

A block that differs, and that this node has not marked, counts as the peer's.

## Test

`after_a_second_promote_diff_shows_every_block_that_differs_on_both_nodes` failed before.

## Cost

None.
