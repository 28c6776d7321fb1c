# U160: The installed daemon panics before Linux 6.4

Status: fixed
Found by: the guide's setup on guests with Debian 12, before any release had it.

## How it showed

As the service was restarted for the first time, the daemon panicked inside `rustix`. It then did so at every start.

## Cause

To date a process, the daemon asks `rustix` for the clock's ticks. Before Linux 6.4 that reads `/proc/self/auxv`, which an unprivileged process may not once it is not dumpable.

## Fix

`rustix` asks the C library instead, with its feature `use-libc-auxv`.

## Test

Installed: the setup before every scenario. `make test` cannot show it on a newer kernel.
