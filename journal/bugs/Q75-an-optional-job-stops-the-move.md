# Q75: An optional unit with `KillMode=process` stops the till, and the move

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

A job of the unit's kept a file open after the stop. A move stopped the database and was then refused, and a failing service never moved.

## Cause

The runner killed only if `systemctl stop` was late.

## Fix

After each stop the runner kills what is left in the members' control groups. It does that itself, so it works without systemd too.

## Test

`a_stop_leaves_no_process_of_its_units`; installed, `leftover_job`.

## Cost

A member can no longer leave a process running on purpose.
