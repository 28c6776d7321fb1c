# Q440: The oracle misses some fetches that reach the reserve

Status: open, a mistake of the oracle in two of its three cases
Found by: the simulator, in seed 7401602 `--switches --with trims,impatience,snapshots,leads`, and seed 7700308 `--lasting --with trims,impatience,snapshots`.

## How it shows

The oracle says that a node "gives up a snapshot with room". In each case, the node's last measurement left it less than its reserve and one batch, both sides had written, and it had blocks to fetch.

## Cause

The oracle excuses that only while the node says `diverged`. But a fetch leaves the reserve in every session in which both sides wrote, and the node may then say something else:

- `resyncing`, while the pair merges by itself (seed 7401602). The node gave up the snapshot that it was fetching, which its peer had whole, as in [Q331](Q331-a-fetched-snapshot-destroys-older-ones.md).
  829a8b69 gives it up too in the story below, after saying `DISK_FULL`.
- `separated`, if the peer's first write arrives before the node has begun its own feed (seed 7700308, shrunk).
- `separated`, if the link is lost while the map is read to see what the snapshot holds (seed 7700308 itself, by 0.8 ms).

## What is left

The oracle was not widened. It would have to know of a session in which both sides wrote, and allow for that read of the map.

A pair that merges by itself needs no reserve once it has merged, so a better design would fetch the snapshot then. To use the reserve before that would be wrong, since an overlap can still leave the pair diverged.

## Tests

The stories `a-snapshot-is-given-up-during-a-merge` and `a-snapshot-is-given-up-before-the-node-says-diverged` list the failure as known.

## An independent verdict

It was judged by the promises, and by [Q7](Q07-snapshots-given-up-in-vain.md)'s rule that a snapshot goes only if that really makes the room. The oracle is unchanged.

- **The merge is no false alarm.** It is a bug of the product, [Q471](Q471-a-snapshot-stops-at-the-reserve-for-good.md). The snapshot made room for nothing, since the other version had all arrived and no write waited. The pair was level 0.6 s later, and the node never fetched it, against O71.
  So the oracle must not be widened to every session in which both sides wrote.
- **The first write before the feed is a false alarm.** By the node's last measurement, the peer's writes did not fit beside the reserve, and G6 wants them on both disks. One snapshot of four went. With the disk left as it was for 10 s more, both writes were acknowledged, and the node never said `DISK_FULL`.
- **The lost link is a false alarm too.** The snapshot was chosen for a fetch that had no room, and went 0.8 ms after the link. That fetch went on at the next meeting, 0.26 s later, and the node then mirrored. Had the cut lasted, the snapshot would have gone earlier than it had to.
