# T97: The fleet says `separated` after a `promote` in a cut

Status: fixed
Found by: an independent test of the clients and the fleet.

## How it showed

`fleet resolve` said `unchanged`, and the pair then met diverged.

## Cause

The fix of T38 counted a promotion as one side's write. It makes a divergence by itself.

## Why the checks missed it

T38's test demanded the wrong answer, and now demands the right one.

## Fix

Either node's promotion means `diverging`.

## Test

`a_promotion_in_a_cut_counts_as_that_sides_write` failed before.

## Cost

None.
