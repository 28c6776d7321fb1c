# Q254: A check that writes to the volume keeps a hang from being ended

Status: fixed
Found by: an independent tester of [Q77](Q77-a-busy-nfs-server-is-killed.md)'s fix.

## How it shows

A unit that closes each receipt hung, and was never restarted. That was new with the fix.

## Cause

The device's writes counted as work, and they were the check's own.

## Fix

The device does not count once the check has written to any disk.

## Test

`a_writer_that_no_process_shows`.

## Cost

Beside such a check, a writer in the kernel other than NFS is not seen.
