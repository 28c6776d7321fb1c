# N167: The fleet shows a pair with an open loss as only diverged

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A pair with a loss that nobody had accepted went on to diverge. Its condition in `fleet status` fell from `loss` to `diverged`, or to `diverging` during the cut, although `docs/fleet.md` ranks `loss` higher.
A script that looked for `loss` missed it. The health was ERR either way, and the pair's problems still named the loss.

## Cause

`Condition::of` asked about the state before it asked about the loss.

## Fix

It asks in the order of the ranks. `fleet resolve` had gone by the condition `diverging` to fail for a pair that is cut. It now goes by the nodes' reports, or it would have said that there was nothing to do.

## Tests

`an_open_loss_ranks_above_a_divergence_which_can_still_be_resolved` and `an_open_loss_ranks_above_a_divergence_that_is_still_to_come` use real processes, and fail without the fix.

## Cost

A script that selects pairs by the condition `diverged` no longer sees one that also has a loss. The same goes for `diverging`, which this fix hid altogether until [N176](N176-a-loss-hides-that-a-pair-is-diverging.md).
