# Q232: A prune writes a stale record in the place of a missing one

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

An edition was deleted. The next prune wrote edition 0 at its key, so that undoing the deletion mended nothing.

## Cause

Its merged layer looked like that of a killed prune, whose number must be taken.

## Fix

The ledger has each edition, and a lower one counts as that record missing. No number is taken for a broken chain.

## Cost

One more write in each prune.

## Test

`a_missing_edition_is_named_and_its_place_is_left_free`.
