# W12: Health is OK although no client can connect

Status: fixed
Found by: a trial of faults that other NBD servers' users have reported.

## How it showed

A standby's socket was removed, or its certificate had ended. Health said OK, and a renewed certificate needed a restart.

## Cause

Sockets and certificates were looked at only at the start.

## Fix

A thread looks at each Unix socket's file every second, and makes it again with its owner and mode. That replaces the thread which waited for room on a full disk.
Another reads the PEM files every second. Files that cannot be used, as half way through a renewal, leave the old ones in service, with a warning. A signal was not chosen, since somebody would have to send it.

## Tests

Those in `reachable.rs`.
