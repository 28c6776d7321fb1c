# N201: A disk that stalls during a meeting fails a write that is newer than the peer's

Status: open
Found by: [other seeds](../lucky-seeds.md) for a simulated incident.

## How it shows

One node writes a block alone. A client of the other then writes the same block while the two meet, and that node's disk stalls for half the link timeout. The write fails with EIO, although it is the newer one. Nothing is lost.

## Cause

It counts as late ([L20](L20-writes-held-up-by-a-short-hang.md)), and marks do not say when the peer wrote.

## Test

`a_write_that_follows_the_peers_lone_one_outlasts_a_stall_in_the_meeting` is expected to fail. No fix was tried.
