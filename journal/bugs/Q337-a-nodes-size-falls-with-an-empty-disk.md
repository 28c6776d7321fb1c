# Q337: A running node's size falls as it gets an empty disk

Status: open
Found by: 2 of 9,500 fresh schedules. It has not been tried on real daemons.

## How it showed

The volume had grown. Both disks failed several times, and one node was then given an empty disk. It gave the size from before the growth.

    twinvol-sim replay 6000000200797 --swarm --with trims,impatience,growth

## Cause

It has not been traced. `has_own_size` may distrust the old disk's size, so that the memo does not note it.

## Fix

None has been tried, and there is no test.
