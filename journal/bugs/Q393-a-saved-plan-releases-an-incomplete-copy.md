# Q393: A saved plan releases a copy that was settled `INCOMPLETE` after it

Status: fixed
Found by: an independent tester.

## How it showed

A dry run was saved, and the copy was then settled again with gaps. `fleet release --plan` destroyed it.

## Cause

A copy in a saved plan counts as named, and the plan's action did not say what was known of its evidence.

## Fix

The action of such a copy ends in "whose evidence may lack sales", so an earlier plan does not match it (`fleet/steps.rs`).

## Cost

A plan that an earlier build saved for such a copy must be made again.

## Test

`a_saved_plan_does_not_release_a_copy_whose_evidence_has_since_proved_incomplete`
