# T58: 0.2.0's `export` replaces the base of a new increment

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

In a half-upgraded pair, `export --overwrite` exited 0, and the chain then restored wrongly.

## Cause

0.2.0 reads the backing file's name at byte 144, and the fixes of T12 and T13 moved it.

## Why the checks missed it

None gave a new file to the old release.

## Fix

Our own extension of the header repeats the name there.

## Test

`an_increment_names_its_base_where_the_guard_of_0_2_0_looks`.

## Cost

None.
