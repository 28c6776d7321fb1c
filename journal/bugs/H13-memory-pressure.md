# H13: Under memory pressure the mount stands still for up to 37 s

Status: open
Found by: the review of fd06d48.

## How it showed

With the kernel's NBD client on the node's own machine and 40 MiB of memory left, the device stood still for 12.6 and 37 s.

## Cause

The daemon waited for the page cache, to reclaim memory or to read its own code again, while the page cache waited for the daemon.

## Fix

The daemon sets `PR_SET_IO_FLUSHER`, and locks its code as it is used. The unit allows both, and forbids swapping. The daemon gives the capability up at once, since that would also override quotas.

## Tests

`service::the_daemon_locks_its_code_and_stays_out_of_writeback_if_it_may` fails on fd06d48. It checks the flag on every thread only where root has `CAP_SYS_RESOURCE`, which the machine that it was written on withholds.
In a guest under systemd the flag was set on every thread, 13 MiB were locked, and the capability was given up.

The original case is blind: its monitor stands still too, and it passed a run in which the watchdog killed the daemon. With a monitor that is locked in memory, an independent tester saw the device stand still for 48 and 16 s at 86e9e04.
That was under software emulation, on a busy host. The watchdog fired in the one run without the fix, and in none of five with it.

## Cost

The service starts with `CAP_SYS_RESOURCE`, and may call `capset`. That raised its exposure in `systemd-analyze security` past the package's limit. The unit now states `PrivateMounts=yes`, which its other settings already implied, and the limit is unchanged.
Up to 13 MiB stay in memory. A daemon that lacks the capability runs as before.

## Attempts that failed

Locking all of the code at the start made an idle node too large.

## What is left

The flag keeps the kernel's reclaim from starting I/O for the daemon, but not the daemon out of reclaim. Its stacks showed it there, once for new memory of its own and once for a socket's buffers.
A pool that is faulted in and locked beforehand might cure the first, and has not been tried. `footprint::a_busy_node_asks_the_kernel_for_no_new_memory` shows that cause, and is expected to fail. The stall itself needs the kernel's NBD client.

In one run such a stall seems to have passed for a hung disk, on a node that was alone by then. Since [H11](H11-a-hung-disk-never-answers.md) that gives errors, and ext4 went read-only.

For the README: If the server runs out of memory while the kernel's NBD client uses the volume, the mount can stand still for tens of seconds, and may get errors. Limit the applications' memory, as with `MemoryMax=`, so that some stays free.
