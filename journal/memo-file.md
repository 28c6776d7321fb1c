# The memo's file, and what else the daemon does for the edges

## Saving the memo

A generation's first lone write waits for the memo, for at most 10 ms, and so does an opening. A save that is torn must leave the one before.

| How | Median | p99 | On a full disk |
|---|---|---|---|
| Write a new file, sync it, rename it, and sync the directory | 0.83 ms | 1.20 ms | Fails |
| Overwrite one of two slots in a file that is already written out, and `fdatasync` | 0.16 ms | 0.29 ms | Works, unless the file system copies on write |

These are 500 saves of 800 bytes each way, taken in turn by a small script, on ext4 on a virtual disk. **The two slots were chosen.** Each has a sequence number and a hash, and the
newer good one counts. After a failure the same slot is tried again, since the other may be the only good one. The file is synced when it is opened: a daemon that was killed may have left its
newest slot in the page cache only.

## Seeing that a client's process has ended

A process closes its sockets a moment before it is gone, so the end of its connection is too early to look. The daemon used to look again and again for 10 s, and only at a process that it had
seen alive during a write. That missed the kernel's client, whose `nbd-client` has long exited, and every process that was remembered from before a restart.

Now the node lists the processes that it remembers and that have no connection, and the daemon puts a `pidfd` for each in its event loop. A client's key has the boot, the pid and the start time, so
nothing else need be kept. Looking once a second alone would have left the other node refusing a mount for up to that long after a crash. It remains as the fallback for kernels without `pidfd_open`.

## A caller that goes away

A `resolve` on the control socket is withdrawn when its caller closes that socket. One that came through the admin API is not: over a network, a node cannot tell an operator's Ctrl-C from a
fault, and `fleet resolve` itself stops waiting after a while.
