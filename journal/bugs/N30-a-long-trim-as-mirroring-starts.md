# N30: a long trim is acknowledged as mirrored with its first pieces on one disk

Status: fixed
Found by: the simulator (312050 `--holds`, 7000403 `--switches`).

## How it showed

A node said `resyncing` or `diverged` and acknowledged a trim, and its peer's disk still had the old data in the first blocks of it. That breaks G6.

## Cause

A trim or a write of zeros is done in pieces if it is longer than 1 GiB, divided by one more than the number of copies. Mirroring starts only once every lone write has had its reply.
A piece that is done counts as answered, so the first pieces can be made alone and the last one mirrored. The first are marked, counted by `status`, and sent by the resync like any older write.

## Fix

If the last piece is mirrored, every piece that was not mirrored in the same session is made again before the reply (`requests/pieces.rs`).
That used to be unsafe, since it would zero what another client had written since. With [N23](N23-a-write-takes-effect-twice.md), a piece that has taken effect leaves such blocks as they are.
It needs no word from a follower about its pieces, and delays neither the start of mirroring nor any sale.

## Tests

The story `a-long-trim-as-mirroring-starts` failed with all of its 64 seeds, and now with none. `a_long_trim_that_ends_mirrored_is_on_both_disks_and_spares_what_was_written_since` fails without the fix.
The stories of two more seeds, 29013187 and 29062385, pass too.

## Cost

Such a trim takes up to twice as long. It was not measured.

## Attempts that failed

Two other cures were considered. To hold the reply until the resync has brought the first pieces could hold it for as long as the resync is paused. To start mirroring only once the trim is over would keep sales on one disk meanwhile.
