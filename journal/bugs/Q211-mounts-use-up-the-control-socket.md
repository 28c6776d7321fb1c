# Q211: With 64 versions mounted, every command fails

Status: fixed
Found by: an independent tester.

## How it showed

Health said `DAEMON_DOWN` while the volume was served.

## Cause

Each mount keeps one of the control socket's 64 threads.

## Fix

Mounts, exports and imports have 128 places of their own, and the next is refused with the reason. **Cost:** none.

## Test

`mounts_lock_no_operator_out`.
