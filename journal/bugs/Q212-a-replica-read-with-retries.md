# Q212: A replica that is read with retries gives a torn image

Status: fixed
Found by: an independent tester.

## How it showed

In a cut, `nbdcopy` read the replica through nbdkit's `retry`. The link came back for a moment. The image mixed two moments of the other node's volume, and `nbdcopy` exited 0.

## Cause

The replica kept its name while a feed changed it. Only the open connection failed, so the tool opened that name again, and read on.

## Fix

The replica gets a new name whenever a feed begins, in the same commit as that feed's first change, or an earlier one. So a name stands for one moment, also across a restart.

To put the moment into the `uri` alone would have left `copy-ID` as it was. To have the replica read from its start would have ended mounts of it.

**Cost:** after a flap, an operator has to look up the replica's id again.

## Test

`a_replica_does_not_change_under_its_export_or_its_connection`, which [used to expect the old name to open](../changed-tests/0.4.0-room.md).
