# Q253: A slow unit that depends on the till gets the till killed

Status: fixed
Found by: an independent tester of [Q76](Q76-a-move-keeps-a-hang-from-being-ended.md)'s fix.

## How it shows

systemd was still stopping that unit, which was busy. The till was killed after 60 s, and the move failed. That was new with the fix.

## Cause

Only the members' work counted, and a stop that systemd had not finished was taken for processes that would not die.

## Fix

The work of dependent units counts too. A stop is done once no process of the members is left.

## Test

`a_stop_waits_for_a_busy_unit_that_depends`; installed, `slow_dependent`.

## Cost

None.
