# Q336: A snapshot goes for a replica whose map does not fit

Status: fixed
Found by: an independent tester, as a rest of [Q7](Q07-snapshots-given-up-in-vain.md).

## How it showed

With a full volume of 192 MiB on a disk of 418 or 420 MiB, the snapshot went, and the fetch ended 2 to 4 MiB short.

## Cause

The sum counted only the replica's blocks. The map and the checkpoints grow with them, and the slots grow in whole steps.

## Fix

The first snapshot goes only if a thirty-second of the volume and one step fit too. Later ones need no margin, since the fetch is using it up.
A restart forgets that one has gone, so on a disk within that margin the rest then stay, and the fetch waits for a `release`. The fetch of a snapshot has no such margin.

**Cost:** a few more disks keep their snapshot and stay apart. In the tester's case those are the ones from 422 to about 432 MiB.

## Test

`a_resync_that_fits_only_without_a_margin_costs_no_snapshot` checks the margin. The loss itself did not show in the simulator, on any of 24 sizes of disk.
On ext4, the tester's disks of 418 to 430 MiB now keep the snapshot, and those of 434 and 440 get level.
