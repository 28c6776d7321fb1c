# Q321: One reader on a narrow or cut link holds up other clients

Status: fixed
Found by: an independent tester. The fix of Q90 caused it.

## How it showed

When the link of one plain `nbdcopy` was cut, a local read of 1 MiB waited for 60 s. Beside a reader at 20 Mbit/s that had once written, each write of 4 MiB took 1.7 s.

## Cause

One client's unsent replies could fill a small pool, which then drained at the pace of that client's link.

## Fix

[Slow clients take what they hold to a pool of their own](../client-bounds.md). In the tester's cases, the slowest read took 0.04 s, and the slowest such write 0.25 s.

**Cost:** slow clients can take up to 256 MiB more. Others can wait for about 2 s, until a client is seen to be slow.

## Test

`replies_that_are_taken_slowly_keep_no_other_write_waiting`. No test in `make test` cuts a reader's link.
