# Q470: A write fails as late after a short hang of the memo

Status: open, and errs on the safe side. It is another case of [N201](N201-a-stalled-disk-fails-a-newer-write.md)
Found by: `scripts/planted` with no bug planted, in seed 25000000000490 `--with trims,early-writes`. 829a8b69 passes that seed, but fails all 64 seeds of the story. It was not tried on real daemons.

## How it shows

A node's data disk has failed, its memo's disk hangs, and its peer writes a block alone. After 0.2 s an `attach` ends the link. A client of the node then writes that block, and gets EIO, although its write is the newer one. Nothing is lost.

## Cause

If a save of the memo had been awaited for some time when the link ended, the peer may have left because of that (`watch_for_stalls`). So every write counts as late while that save lasts, and is refused in the blocks that the peer wrote alone. Marks do not say when it wrote them.
That time is less than half the link timeout, which is where the oracle's excuse 14b begins. The story passes with a hang of 150 ms, fails with 217 or 300 ms, and is excused with 400 ms.

The refusal is needless: the peer's write was acknowledged 215 ms earlier, and the node itself had ended the link. With the shorter time taken out for the memo, in a scratch copy, the story and the seed pass.
It is not [Q441](Q441-a-late-write-on-a-restored-node.md), since the story has no restore and no pause, and a write to another block succeeds.

## What is left

No fix was built. The shorter time must stay for a peer that does leave. It could be spared where an `attach` has ended the link, but that was not tried.
The oracle and the seeds are unchanged, so the first row of `scripts/planted` fails until this is fixed.

## Test

The story `a-write-is-late-after-a-short-hang-of-the-memo` lists the failure as known.
