# N2: A copy of trims that were in flight makes the other disk "full"

Status: fixed
Found by: an independent tester of the core.

## How it showed

A node crashed with 198 GiB of trims in flight, and kept them as a copy of writes in flight. The other node said `DISK_FULL` with 8 KiB in use, and the pair was never level again.

## Cause

The fetch of a copy asked for room for each block that differs, zeros included. Copies of writes in flight have been fetched only since R3.

## Fix

The survey says how many of those blocks hold data, and the catalogue keeps that number for later meetings.

## Tests

`a_copy_of_trims_that_were_in_flight_fits_on_a_small_disk` in the simulator, which was seen to fail without the fix.

## Cost

The survey and the catalogue each have one more field, in protocol 13 and format 4.
