# T142: A disk that fails as a whole raises `BLOCKS_LOST`

Status: open
Found by: an independent test of the fixes.

## How it showed

In 10 of 10 runs beside a sound peer, until `attach`. Every read was answered rightly.

## Cause

By reading: T113's fix spares the counter, but the reader still calls `note_lost`.

## Fix

None has been tried.

## Test

None yet.
