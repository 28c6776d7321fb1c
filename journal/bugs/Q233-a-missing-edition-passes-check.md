# Q233: `check` passes though an edition is missing

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

The edition of a full backup was deleted. `check` exited 0, and `restore` saw a divergence.

## Cause

Nothing recorded the editions.

## Fix

The ledger does.

## Cost

None.

## Test

`a_missing_edition_is_named_and_its_place_is_left_free`.
