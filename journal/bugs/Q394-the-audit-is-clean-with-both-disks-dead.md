# Q394: The audit is clean with both disks dead

Status: fixed
Found by: an independent tester.

## How it showed

Both disks of a level pair died while the link was up. `fleet audit` had no case, and exited 0.

## Cause

The fix of Q373 took a dead disk on a sound link to have a sound peer.

## Fix

The `possible_loss` case is also open while both disks are out of service (`fleet/audit/matters.rs`).

## Cost

None.

## Test

`two_dead_disks_are_an_open_case_although_the_link_is_up`
