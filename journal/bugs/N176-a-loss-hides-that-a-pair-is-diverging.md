# N176: With an open loss, the fleet does not say that a cut pair is diverging

Status: fixed
Found by: an independent tester of the fix of N167, which caused it.

## How it showed

A pair with an open loss was cut, and both nodes wrote. Its condition in `fleet status` was `loss`, as intended, but neither the text nor the JSON said that it was diverging. The health was ERR either way.

## Cause

Neither node can know that, so the condition was the only place that said it. Since [N167](N167-the-fleet-ranks-a-loss-below-a-divergence.md), a loss takes that place.

## Fix

If a pair is diverging and has a worse condition, the fleet adds a line to its problems.

## Test

`fleet::a_pair_with_a_loss_is_still_said_to_be_diverging` uses real processes, and fails without the fix.

## Cost

None.
