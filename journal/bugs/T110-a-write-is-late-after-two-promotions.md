# T110: A paused node's write fails after two promotions on its peer

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: fresh schedules, as seed 9201269 `--swarm`.

## How it shows

One node promotes a copy, and then the copy that this made, so its volume is as before. The other is paused before they have met again. A write that waited through that pause fails with EIO, although nobody had written its block. Nothing is lost.

## Cause

A leader refuses its peer's late writes in each block that it has changed alone, and after a promotion its marks cannot say which those are. Nor do they say whether the change came before the write was sent. That is K45's cause too.

## Fix

None. In the story, a pause of 1 s begins 2 ms after the promotion, with no link. Another run looks alike to both nodes. There the write is sent as the pause begins, the promotion comes 2 ms later, and the peer's clock runs 0.4% fast. That write must not land on the promoted volume, and clocks need agree only within a tenth.

An independent review does not accept that as a proof. In the story nobody has changed the block's contents, so the write could land in both runs. Comparing contents, or the kernel's times of arrival, has not been tried.

## What else was tried

For a pause that begins a second later: dates by the two clocks worked, but were unsafe ([N201](N201-a-stalled-disk-fails-a-newer-write.md)).

## Test

The story `a-write-is-late-after-two-promotions`, with a `known` line.

## Cost

None.
