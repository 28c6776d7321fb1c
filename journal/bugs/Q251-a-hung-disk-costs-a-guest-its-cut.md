# Q251: A disk that only hangs gets a guest killed in a cut

Status: fixed
Found by: an independent tester of [Q72](Q72-a-guest-on-a-dead-disk-keeps-the-address.md)'s fix.

## How it shows

The guest was killed after 35 s, and the standby went on without the cut's sales. That was new with the fix.

## Cause

A disk that hangs was taken for a dead one.

## Fix

Such a disk first has its `last_disk_timeout`.

## Test

`a_virtual_machine_waits_in_a_cut`.

## Cost

None.
