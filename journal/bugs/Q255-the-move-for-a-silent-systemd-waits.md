# Q255: The move for a silent systemd kills the till, and then waits

Status: fixed
Found by: an independent tester of [Q73](Q73-a-dead-system-disk-passes-for-serving.md)'s fix.

## How it shows

Nothing was sold for 61 s.

## Cause

The failed `systemctl stop` passed for an obstacle, though nothing was left, and the runner tried to start the units again.

## Fix

A stop is done once no process of the members is left.

A systemd that hangs, and does not refuse, still put the move off for minutes. Each question waited as long as `systemctl` liked, and the till worked on through its stop, which so got ten minutes.
A question now has 30 s, and the silence counts from when it was asked. A stop kills the units once systemd has not answered for 60 s.

## Test

`a_stop_leaves_no_process_of_its_units`, `a_stop_waits_only_a_minute_for_a_systemd`; installed, `hung_systemd`.

## Cost

The database is killed, and recovers on the other node. A systemd that hangs only after it has answered in a stop still gets that stop's limits.
