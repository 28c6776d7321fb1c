# T25: Both nodes sell while the later one is still starting

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

With a second unit that took 85 s to start, the later seller confirmed 378 and 927 sales after the two had met.

## Cause

The halt waited behind `systemctl start`. The simulator's runner obeyed at once.

## Fix

A halt ends the program that the worker waits for. The runner's other thread drops the address at once, since the worker may be waiting for a disk.

## Test

`a_program_that_is_called_off_ends`; installed, `halt_in_a_start`.

## Cost

None.
