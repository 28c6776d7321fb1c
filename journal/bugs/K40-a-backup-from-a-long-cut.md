# K40: A restored node serves nothing until an operator decides

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: a review of 0.2.0's own records.

## A backup from a long cut

A node makes a sale in a cut, and is backed up.

1. It makes very many more, which overwrite that sale, and the pair becomes level.
2. Its machine goes back, with its memory, to before that sale. It makes another in its place, and the rest is as above.

Then the backup is put back. In the first run it may be overwritten. In the second it has the only instance of a sale. A record that told the two apart for every backup would grow with every write, as [R9](R09-reused-write-numbers.md) shows. The edge of 4,096 writes is this design's.
In both runs the node has acknowledged writes that its volume lacks, so it must not serve that volume.
But this is no limit, as an independent review showed: keeping the backup as a copy, and serving the peer's volume, suits both runs. G43 and G44 promise an operator that decision.

`experiments/an-old-disk-loses-by-itself.patch` resolves for the current node whenever the other is outdated. The old disk then switches and makes its copy, but the simulator stops there, since acknowledged writes leave a volume on nobody's order. G44's own test, `a_backup_from_beyond_the_history_is_left_to_an_operator`, fails in that way too.
No narrower rule helps, since G44 covers the second run, and the two look alike. So that fix needs a weaker promise.

The outdated node could instead serve through its peer while the pair stays diverged. That breaks no promise, but a diverged peer takes no such writes, so it needs a new protocol. It was not built.

## A machine that was rolled back, and then sold in a cut

Its own volume lacks the sales from before the rollback, and its peer's lacks those since. Its clients were told of both, so either volume gives them a wrong answer. [N45](N45-restored-into-a-divergence.md) was that bug.

## Tests

`a_backup_from_a_long_cut_needs_no_operator` is expected to fail. The rollback is in `a_server_that_is_restored_into_a_divergence_serves_nothing_until_an_operator_decides`.

## Cost

None, since nothing was changed.
