# T110: A paused node's write fails after two promotions on its peer

Status: open
Found by: fresh schedules, as seed 9201269 `--swarm`.

## How it shows

One node promotes a copy, and then the copy that this made, so its volume is as before. The other is paused before they have met again. A write that waited through that pause fails with EIO, although nobody had written its block. Nothing is lost.

## Cause

A leader refuses its peer's late writes in each block that it has changed alone, and after a promotion its marks cannot say which those are. Nor do they say whether the change came before the write was sent. That is K45's cause too.

## Fix

None has been tried. The refusal is the safe side: had the promotion come during the pause, the write would have landed on a volume that it was not meant for.

## Test

The story `a-write-is-late-after-two-promotions`, with a `known` line.
