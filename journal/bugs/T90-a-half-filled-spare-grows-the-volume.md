# T90: Another depot's half-filled disk grows this volume

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

As T70, with a spare that had been pulled while it was being filled.

## Cause

T70's fix trusted the size of any empty disk, so that a new one could grow at the meeting.

## Why the checks missed it

Their foreign disk was whole.

## Fix

The size that an empty or outdated disk comes with is not noted. A growth since it was opened is. `attach` goes by the same
note, and no longer by the disk before; that way in is known only from reading.

## Test

`another_depots_half_filled_disk_does_not_grow_this_volume` failed before.

## Cost

None.
