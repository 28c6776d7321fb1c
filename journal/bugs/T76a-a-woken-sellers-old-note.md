# T76a: A woken seller's old note ends the alarm for a moment

Status: open
Found by: seed 2000003013787 `--service`.

## Cause

A daemon that wakes sends the note from before its pause, until its runner has reported again.

## Fix

None has been tried. Holding the note back would also hold back the settling of two sellers.

## Test

`a_woken_sellers_old_note`, expected to fail.
