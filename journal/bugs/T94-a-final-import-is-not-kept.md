# T94: A final pass with nothing to write is later replaced without a copy

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A pass in use, an equal pass at rest, and a third after a change: the second's volume was gone.

## Cause

Only a pass that wrote something noted whether its source was in use.

## Why the checks missed it

Their last pass always changed a block.

## Fix

Every pass at rest ends that note.

## Test

`a_final_pass_that_finds_nothing_to_write_is_kept_by_the_next_import` failed before.

## Cost

None.
