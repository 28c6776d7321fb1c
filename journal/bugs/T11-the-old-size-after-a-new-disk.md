# T11: A new disk gives clients the size from before `grow`

Status: fixed
Found by: an independent test of the clients.

## How it showed

An export of half the volume exited 0.

## Cause

Only the store knew the grown size. No test opened a client before the new disk had caught up.

## Fix

The memo keeps the size too, in a new field.

## Test

It is run by `testing/open-bugs/fixed.txt`; `make test` has no test of its own for it yet.
