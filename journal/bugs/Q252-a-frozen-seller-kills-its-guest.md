# Q252: A frozen seller kills its guest as it wakes

Status: fixed
Found by: an independent tester of [Q71](Q71-a-guest-runs-on-beside-its-successor.md)'s fix.

## How it shows

The whole machine stood still for 100 s. Its guest had the sales, and was killed for a standby without any.

## Cause

The runner took its own pause for its daemon's absence.

## Fix

The 90 s begin again after the runner itself has stood still for 45 s.

## Test

A case of `a_guest_whose_daemon_stays_away`.

## Cost

None.
