# Q440: The oracle misses some fetches that reach the reserve

Status: open, a mistake of the oracle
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
