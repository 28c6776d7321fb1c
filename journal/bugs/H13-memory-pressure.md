# H13: Under memory pressure the mount stands still for up to 37 s

Status: fixed
Found by: the review of fd06d48.

## How it showed

With the kernel's NBD client on the node's own machine and 40 MiB of memory left, the device stood still for 12.6 and 37 s.

## Cause

The daemon waited for the page cache, to reclaim memory or to read its own code again, while the page cache waited for the daemon.

## Fix

The daemon sets `PR_SET_IO_FLUSHER`, and locks its code as it is used. The unit allows both, and forbids swapping. The daemon gives the capability up at once, since that would also override quotas.

## Tests

`service::the_daemon_locks_its_code_and_stays_out_of_writeback_if_it_may` fails on fd06d48. It checks the flag on every thread only where root has `CAP_SYS_RESOURCE`, which the machine that it was written on withholds.
So it has not been seen to check the flag, and no test covers giving the capability up.

The original case needs a guest. With the flag, and all of the code locked, the device stood still for 3.4 and 2.6 s there, on a disk throttled to 3 MB/s. It was not run again with the code locked only as it is used.

## Cost

The service starts with `CAP_SYS_RESOURCE`, and may call `capset`. That raised its exposure in `systemd-analyze security` past the package's limit. The unit now states `PrivateMounts=yes`, which its other settings already implied, and the limit is unchanged.
Up to 13 MiB stay in memory. A daemon that lacks the capability runs as before.

## Attempts that failed

Locking all of the code at the start made an idle node too large.
