# T84: Copies that grow back share no blocks

Status: open
Found by: an independent test of T44's fix.

## Cause

`regrow_a_copy` fetches all that each copy gave up, and takes nothing from a newer copy.

## Fix

None has been tried.

## Test

T84 in `testing/open-bugs/scripts.txt`, expected to fail.
