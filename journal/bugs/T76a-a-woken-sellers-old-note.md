# T76a: A woken seller's old note ends the alarm for a moment

Status: open
Found by: seed 2000003013787 `--service`.

## Cause

A daemon that wakes sends the note from before its pause, until its runner has reported again.

In seed 2000003014090 a daemon pauses just as two sellers meet, and the other stops when it wakes. That looks like the old note's bid. A real daemon should drop that before it has a new link, but this has not been shown.

## Fix

None has been tried. Holding the note back would also hold back the settling of two sellers.

## Test

`a_woken_sellers_old_note`, expected to fail.
