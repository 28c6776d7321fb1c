# H5: One turn of the event loop lasts up to 70 s

Status: fixed
Found by: the review of fd06d48; the single long trim also by an independent tester of the core.

## How it showed

A node stood still, lost its link, and could outlast its watchdog: for 70 s when a large copy gave way on a full disk, for 5 to 15 s under trims, for 3 to 5 s under a queue of requests for block status, and for 3 s in `promote`.

## Cause

Each of these walked a whole map, or a whole queue, in one step.

## Fix

| What | Now |
|---|---|
| A copy gives way | One slice each time that room is short (`Record::ShrinkWithin`) |
| A queue of trims | A commit takes no more once it has changed 65,536 entries, counted in every version |
| One long trim | It goes in pieces, one after the other, of 1 GiB divided by the number of versions. The last has the reply |
| Freed slots | They are reclaimed 4,096 at a time |
| Block status | Two requests in a turn |
| `promote`, and any switch with void marks | The store keeps, for each version, the set of blocks in which it differs from the home. `MarkDifferences` joins two sets |

Operations on whole sets of blocks still grow with the volume, as they do in every switch. A set has at most 128 MiB for 4 TiB.
`MarkDifferences` also looks up each block in which both versions differ from the home. There are such blocks only while the last switch is still being folded, as in a second `promote` just after a first, which took 0.44 s on a map of 512 GiB.
So while over 65,536 blocks are unfolded, `promote` is refused and the loser of a `resolve` waits. The marks of a peer's trim were another such turn: see [N60](N60-a-peers-fstrim-stalls-a-node.md).

## Tests

The simulator's `short_turns.rs` counts the lookups of each turn, with small slices. Each of its tests was seen to fail with its fix taken out. The slicing of freed slots makes no lookups, and has no test.
The model of the store now checks `MarkDifferences` too, through restarts. The wait of `resolve` has no test.

## At full size

`experiments/long-turns` runs two real daemons on a forged full 4 TiB map, with a copy that differs in 512 GiB, and 64 GiB written by each side of a divergence. The stores are in memory, on a virtual machine with 32 cores and a load of 37 to 49.
The link timeout is 700 ms, and the link was never lost. These are the worse node's figures:

| During | Longest gap between turns, ms | Most processor time in one, ms |
|---|---|---|
| A write on a full disk, for which the copy gives way | 37 | 34 |
| The meeting of the diverged pair | 24 | 10 |
| `resolve`, and its folding | 18 | 10 |
| A queue of trims of 64 GiB, mirrored | 181 | 115 |
| The same alone | 117 | 83 |
| Their resync | 118 | 59 |
| `promote`, and another as soon as it is allowed | 32 | 23 |

In the first of four such runs, at a load of 260, one gap lasted 559 ms, with 91 ms of work. The second and third had turns of 0.5 s from H13's pool, which a thread now gives back.
The copy gave up only the slices that one write needed, no snapshot was aimed at, and a merge was not run. Marks that arrive over many blocks which are still unfolded, or which hold data in a half-filled volume, still take a lookup for each; that was not timed.

## Cost

A second `promote` or `resolve` has to wait until the first is folded, which took 2 to 3 minutes for 512 GiB of differences.
A long trim takes a commit for each piece, and one that fails may have been done in part. `client_writes_total` still counts it once.
Each version beside the volume takes up to one more bit of memory for each block, a write that first differs from a copy updates that, and a start works it out. None of this was measured.
