# N67: a trim of the peer's leaves the replica's map, and is then unreadable

Status: fixed
Found by: the simulator (42403793 `--swarm`).

## How it showed

In a divergence, one side trimmed a block that the other had written, and both disks had that. The other side was replaced, and then restored to that moment. When the first side wrote the block again in a cut, the replica gave it as unreadable, although it had the acknowledged trim.

## Cause

A side whose marks are void names its blocks with data as the ones that it may have changed. That list replaced the replica's map, and lacks the trimmed ones. Outside its map, a block that this side wrote is taken never to have arrived.

## Fix

Such a list is added to the replica's map (`start_replica`).

A half-filled node had the same gap for a trim that it had made through its peer, which `accept` then dropped with its volume. The fix of [N31](N31-accept-drops-a-write-of-a-half-filled-volume.md) covered only blocks with data. Such a node's writes now go into the replica's map, and stay there until its switch.

## Tests

The story `a-trim-leaves-the-replicas-map` fails with 13 of its 64 seeds without the fix. With it none fails, nor does any of 3,000 neighbours. `accept-drops-a-trim-of-a-half-filled-volume` fails with 7 without the second part, and none of 2,000 neighbours fails with it.

## Cost

After a restore, `diff` and the map of a copy may show blocks that the two sides have alike. A write through the peer logs one more record while the disk is being filled, which was not measured.
