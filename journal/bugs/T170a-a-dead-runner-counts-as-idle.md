# T170a: A dead runner's node counts as idle while its units still stop

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The runner was killed. `service stop` exited 0 while a slow unit still ran. Without an address, the standby once started meanwhile. The device is dead by then, and no lost write was seen.

## Cause

The next runner clears up before its first report. The device's holder has gone, so [T170](T170-a-stop-beside-a-silent-runner.md)'s rule does not apply.

## Fix

The next runner reports `Stopping` while it clears up. Until it reports, the node's note says that units may be left, and no stop is confirmed.

If no runner returns within 2 s, the standby may still start. The device is dead by then, and otherwise nobody would sell.

## Test

`a_stop_waits_for_the_units_of_a_dead_runner`; installed, `stop_after_killed_runner`. The model's runner never died, and `killed_runner` asked for nothing meanwhile.

## Cost

After a runner's death, the restart waits for its slowest unit. A stop is refused until a runner is back there, or the other node serves.
