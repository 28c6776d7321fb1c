# T30: A socket unit makes a cycle at boot

Status: fixed
Found by: an independent test of setups from outside the guide, on two guests.

## How it showed

All 5 boots had an ordering cycle. In one, systemd dropped the daemon.

## Cause

Each guard had `After=` the runner, but sockets come before `basic.target`. No scenario had such a unit.

## Fix

`service set` refuses it, as for T8. The package takes `After=` out of the guards that such units already have, and says so.

## Test

Installed, `bare_mount_point`.

## Cost

That of T8.
