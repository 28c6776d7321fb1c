# N201: A disk that stalls during a meeting fails a write that is newer than the peer's

Status: fixed
Found by: [other seeds](../lucky-seeds.md) for a simulated incident.

## How it shows

One node writes a block alone. A client of the other then writes the same block while the two meet, and that node's disk stalls for half the link timeout. The write fails with EIO, although it is the newer one. Nothing is lost.

## Cause

It counts as late ([L20](L20-writes-held-up-by-a-short-hang.md)), and marks do not say when the peer wrote.

## Fix

A late write now comes with its date by the leader's clock, and is refused only if one of its blocks may be newer (`writes/dating.rs`). The greeting says when its sender got the link, and that is before the first that the other node heard on it. The leader dates its last 4,096 writes, and all blocks by its start, a switch, an `attach`, `accept`, `import` or `promote`. This was K44.

## What else was tried

A margin of 0.1% between the clocks also mended nearly all of [T110](T110-a-write-is-late-after-two-promotions.md). But a clock that is being corrected runs 8% off, so the margin is an eighth. The time of the greeting itself was then too loose, since that waits for the disk.

## Test

`a_write_that_follows_the_peers_lone_one_outlasts_a_stall_in_the_meeting`, which was expected to fail, and `a_late_write_lands_on_an_older_one_but_not_on_a_newer_that_thousands_have_followed`.

## Cost

A new field and a new message, and a round trip for each late write. Beside 0.2.0 the write is refused as before.
