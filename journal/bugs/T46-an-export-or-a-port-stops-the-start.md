# T46: The daemon cannot start during an export, or beside a taken NBD port

Status: fixed
Found by: independent tests with stock tools and of the clients.

## How it showed

An export that began while the daemon was down kept it from starting until it ended. With its NBD port taken,
the daemon exited, and so did not even mirror.

## Cause

The export holds the node's lock. The NBD port was the only one that was not tried again.

## Why the checks missed it

None started a daemon during a command, and the test of taken ports left this one out.

## Fix

A daemon that waits for the lock says so, by a record lock on the same file. Every command that reads a
stopped node watches for that, and exits 1 within half a second. The NBD port is tried every second, with
`NO_NBD_SOCKET` meanwhile.

## What else was considered

Letting the export go on without the lock would tear its image. A signal from the daemon cannot reach root's
export.

## Test

`an_export_of_a_stopped_node_gives_way_to_its_daemon`,
`a_node_whose_nbd_port_is_taken_mirrors_and_serves_once_that_is_free`.

## Cost

That export must be run again, and leaves its draft as a killed one does. An export that is suspended, or is
of an earlier release, still holds the lock.
