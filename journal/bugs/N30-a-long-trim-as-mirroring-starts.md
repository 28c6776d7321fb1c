# N30: a long trim is acknowledged as mirrored with its first pieces on one disk

Status: open
Found by: the simulator (312050 `--holds`, 7000403 `--switches`).

## How it showed

A node said `resyncing` or `diverged` and acknowledged a trim, and its peer's disk still had the old data in the first blocks of it. That breaks G6.

## Cause

A trim or a write of zeros is done in pieces if it is longer than 1 GiB, divided by one more than the number of copies. Mirroring starts only once every lone write has had its reply.
A piece that is done counts as answered, so the first pieces can be made alone and the last one mirrored. The first are marked, counted by `status`, and sent by the resync like any older write.

## Fix

None. Three were considered, and none was built:

- To do the lone pieces again would zero blocks that another client may have read as zeros and then written. That is a worse wrong answer.
- To hold the reply until the resync has brought them could hold it for as long as the resync is paused.
- To start mirroring only once such a trim is over is safe, and is the likely fix. New long trims must wait meanwhile, or an `fstrim` would keep every sale on one disk.
  A follower splits its own clients' trims, so the protocol must also tell the leader that more pieces will come, or that they will not.

## Tests

`stories/open/a-long-trim-as-mirroring-starts.txt` fails with all of its 64 seeds.

## Cost

None.

## What is left

All of it. `every_open_story_still_shows_a_grave_failure` expects that story to fail.

For the README: A very long trim or write of zeros that begins just before a resync or a divergence can be acknowledged while its first part is on one disk only. `status` counts those blocks, and they are at risk only if that disk dies before the peer has fetched them.
