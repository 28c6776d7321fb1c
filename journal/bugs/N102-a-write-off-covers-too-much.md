# N102: A write-off covers writes that a disk still has

Status: fixed
Found by: the simulator, in the neighbours of a story that was written to break the fix of [N87](N87-a-part-of-an-accepted-loss-is-lost-again.md).

## How it showed

An operator accepted a backup on b, and one of the two disks was out at the next meeting. b's whole machine was then restored to an older backup. A sale that the `accept` had not given up was gone, and no loss was reported, though a's memo had seen it.

## Cause

a's stamp named a later write, which had been given up. That stood for the earlier ones too, and took their place in the watch. And only a meeting of two disks ended a write-off for writes that were still there.

## Fix

`hear_stamp_at_meeting` in `versions/losses.rs` runs at every meeting, whatever the state of the disks. A stamp that has been given up watches nothing, so its node watches the peer's volume instead, also if the news comes in a session. A node that serves its stamp ends any write-off of it.

## Tests

Without the fix, the stories `a-disk-fails-with-what-an-accept-had-left`, `a-failed-node-watches-what-an-accept-has-left`, `a-guest-hears-of-an-accept-on-the-link`, `a-failed-disk-does-not-stand-for-what-is-left` and `a-write-that-is-served-is-not-given-up` fail.

## Cost

If that volume goes too, its writes in flight count as lost.
