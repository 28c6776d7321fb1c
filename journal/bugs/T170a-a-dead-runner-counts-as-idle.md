# T170a: A dead runner's node counts as idle while its units still stop

Status: open
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The runner was killed. `service stop` exited 0 while a slow unit still ran. Without an address, the standby once started meanwhile. The device is dead by then, and no lost write was seen.

## Cause

The next runner clears up before its first report. The device's holder has gone, so [T170](T170-a-stop-beside-a-silent-runner.md)'s rule does not apply.

## Fix

None has been tried. That runner could report `Stopping` while it clears up.

## Test

`a_stop_waits_for_the_units_of_a_dead_runner` is expected to fail.

## Cost

None, since nothing was changed.
