# Q255: The move for a silent systemd kills the till, and then waits

Status: fixed
Found by: an independent tester of [Q73](Q73-a-dead-system-disk-passes-for-serving.md)'s fix.

## How it shows

Nothing was sold for 61 s.

## Cause

The failed `systemctl stop` passed for an obstacle, though nothing was left, and the runner tried to start the units again.

## Fix

A stop is done once no process of the members is left.

## Test

`a_stop_leaves_no_process_of_its_units`.

## Cost

None. A systemd that hangs, and does not refuse, still puts the move off for minutes. The till sells on meanwhile.
