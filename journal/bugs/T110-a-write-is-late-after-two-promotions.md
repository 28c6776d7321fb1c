# T110: A paused node's write fails after two promotions on its peer

Status: open in part
Found by: fresh schedules, as seed 9201269 `--swarm`.

## How it shows

One node promotes a copy, and then the copy that this made, so its volume is as before. The other is paused before they have met again. A write that waited through that pause fails with EIO, although nobody had written its block. Nothing is lost.

## Cause

A leader refuses its peer's late writes in each block that it has changed alone, and after a promotion its marks cannot say which those are. Nor do they say whether the change came before the write was sent. That is K45's cause too.

## Fix

That of [N201](N201-a-stalled-disk-fails-a-newer-write.md), if the promotion precedes the pause by an eighth of its length.

## Test

The story `a-pause-a-second-after-two-promotions`.

## Cost

None more.

## What is left

In `a-write-is-late-after-two-promotions`, which keeps its `known` line, a pause of 1 s begins 2 ms after the promotion, with no link. Another run looks alike to both nodes. There the write is sent as the pause begins, the promotion comes 2 ms later, and the peer's clock runs 0.4% fast. That write must not land on the promoted volume, and clocks need agree only within a tenth.
