# Q337: A running node's size falls as it gets an empty disk

Status: fixed
Found by: 2 of 9,500 fresh schedules. It has not been tried on real daemons.

## How it showed

The volume had grown. A node's disk failed, was attached again, and failed once more before it had caught up. The node was then given an empty disk, and gave the size from before the growth.

## Cause

The size of a disk that has yet to catch up does not count, since it may be another volume's. The node keeps the last size that did count, for its memo and for the next disk.
But an attached disk took that over only by growing to it. One that was large enough already left the node with no size to hand on.

## Fix

Every attached disk takes over the noted size.

## Tests

The stories `two-disks-fail-after-a-growth` and `two-disks-fail-around-a-growth`. They failed with 64 and 57 of their 64 seeds.

## Cost

None.
