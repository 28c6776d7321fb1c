# Q214: A write that sat through a hung disk fails over a write that its node already had

Status: fixed
Found by: `schedules_keep_every_promise_with_the_shipped_settings`, seed 19000000000189, after a change of timing.

## How it showed

A node switched to its peer's volume, and the link went before it could say so. Its disk then hung. A write that had waited meanwhile got EIO, although the peer had not written its block since that switch.

## Cause

The leader refuses a late write in its changed blocks. A meeting takes the blocks that the peer has out of those, but only if both disks work.

## Fix

Beside a disk that is out, the leader refuses it only in the blocks that such a meeting would have left. That also mends the story `overtaken-without-need`, which was listed as a limit. **Cost:** none.

## Test

The stories `a-write-is-late-after-a-switch-that-the-peer-missed` and `overtaken-without-need`.
