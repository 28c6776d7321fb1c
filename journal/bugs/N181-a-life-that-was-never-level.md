# N181: A loss gives too late a time for the writes of a disk that was never level

Status: fixed
Found by: the simulator, seed 85180196.

## How it showed

A sold while B's disk was broken, before the pair had ever been level. Both machines went back to before that sale, and became level. A's disk with the sale came back for a while, and then both disks lost it.
The loss was reported, but with a time later than the sale.

## Cause

[N73](N73-three-grave-stories-with-restores.md) made a node watch the writes of its peer's outdated disk from the time at which that disk was last level. `hear_peers_time` skipped a disk that had no such time, which left only the later time from the memo.

## Fix

Such a disk's writes may be of any age, so their loss has no time.

## Tests

The story `a-life-that-was-never-level-gives-no-time.txt` fails without the fix. So did 74 of 6,000 variations of it, and none of those does with it. One other variation was [N183](N183-an-outdated-disk-went-further-than-its-stamp.md).

## Cost

A loss has no time if it is found while such a disk's writes are under watch.
