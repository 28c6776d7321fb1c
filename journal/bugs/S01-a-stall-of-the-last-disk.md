# S1: A stall of the last disk stops all sales

Status: fixed
Found by: other projects' reports of disks that stand still in a snapshot or a controller's reset.

## How it showed

With the peer away, the only disk stood still for 8 s. Writes got EIO after 5, ext4 aborted its journal, and every later sale failed. A level node whose memo shared that disk did the same after 10 s.

## Cause

The fix of [H11](H11-a-hung-disk-never-answers.md) made one time, `disk_timeout`, say both when to go to the peer and when to give up.

## Fix

A request that has no other disk waits for `last_disk_timeout`, 120 s. See [last-disk](../last-disk.md).

## Tests

`last_disk.rs`, in the simulator and with real processes. The oracle no longer excuses an error from a hung disk before that time.
