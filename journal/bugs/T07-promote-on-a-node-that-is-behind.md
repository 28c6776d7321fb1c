# T7: The runbook releases the only copy with the latest sales

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

After `promote` on a node that was catching up, its copy had 0 of 4,096 sold blocks. The runbook called the other copy the same.

## Cause

`promote` did not check that, and the text assumed a level pair, as did its tests.

## Fix

It is refused while the node is fed from a peer that is ahead. In a cut it stays possible, for recovery; the runbook goes through each copy, and `settle` refuses evidence that is reused.

## Tests

`promote_is_refused_on_a_node_that_is_catching_up`.

## Cost

`promote` has to wait until the node is level.
