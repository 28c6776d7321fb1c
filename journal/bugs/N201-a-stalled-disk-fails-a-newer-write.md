# N201: A disk that stalls during a meeting fails a write that is newer than the peer's

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: [other seeds](../lucky-seeds.md) for a simulated incident.

## How it shows

One node writes a block alone. A client of the other then writes the same block while the two meet, and that node's disk stalls for half the link timeout. The write fails with EIO, although it is the newer one. Nothing is lost.

## Cause

It counts as late ([L20](L20-writes-held-up-by-a-short-hang.md)), and marks do not say when the peer wrote.

## Fix

The greeting says when its sender got the link. A late write that was sent after the peer first spoke on that link is no older, and comes with that date (`writes/dating.rs`). It is refused only if one of its blocks may be newer. The leader dates its last 4,096 writes, and all blocks by its start, a switch, an `attach`, `accept`, `import` or `promote`. This is K44. A write from before the peer spoke is still refused.

## What else was tried

To date those by the two clocks, with a margin of an eighth, also mended N133 and most of T110. It is unsafe beside a paused VM ([T187](T187-an-age-from-a-clock-that-stood-still.md)).

## Test

`a_write_that_is_sent_after_the_peer_has_spoken_outlasts_a_stall_in_the_meeting`. `a_write_that_follows_the_peers_lone_one_outlasts_a_stall_in_the_meeting` is expected to fail.

## Cost

A new field and a new message. Beside 0.2.0 the write is refused as before.
