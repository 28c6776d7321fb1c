# Q95: The base fills a disk of the advised size

Status: fixed
Found by: an independent tester.

## How it showed

Both sides overwrote a full volume in one cut. At the meeting both nodes said `DISK_FULL`, dropped the link and refused `resolve`, until the sweep had freed the base.

## Cause

A fetch began only if all its blocks fitted into the free room. But the replica starts as a branch of the cut's base. Once that is given up, each fetched block takes the room of the one that it replaces.

## Fix

A fetch that does not fit at once is judged by what the store would hold at its end, with the replica at most as large as the volume. If that fits only without the cut's base, the base goes, and the fetch begins.
While the sweep is freeing a dropped version, a fetch waits at twice the reserve, where it used to end the link at the reserve.

**Cost:** none. The base went in this case before too. Snapshots still give way only after the disk has counted as full.

## Test

`a_base_gives_way_to_the_replica_before_any_disk_counts_as_full`.
