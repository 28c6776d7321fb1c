# Q335: A thin volume's resync takes snapshots, and then stops

Status: fixed
Found by: an independent tester. It came with the fix of [Q7](Q07-snapshots-given-up-in-vain.md), and was never released.

## How it showed

A volume of 384 MiB held 96. The disk had room for that and a whole second volume, but five snapshots filled it. The resync took three of them, and stayed at `DISK_FULL`.

## Cause

The sum that lets a snapshot go used a bound on the volume's data which counts the blocks of every version. So each fetched block counted twice, and the replica ceased to fit as it arrived.

## Fix

If a replica waits for room, and would fit beside an empty volume, the node counts the volume's data by a walk through the map. It adds what is written from then on.
To remember the bound from the start of the fetch would not have outlasted a restart.

**Cost:** such a node says `DISK_FULL` for the time of one walk, and meets its peer again. While it stays full and sells, it repeats the walk, for at most a twentieth of the time.
A disk of the advised size needs no walk, unless it has a large copy.

## Test

`a_resync_of_a_thin_volume_ends_once_snapshots_have_gone_for_it`.
