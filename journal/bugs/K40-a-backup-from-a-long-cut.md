# K40: A restored node serves nothing until an operator decides

Status: open
Found by: a review of 0.2.0's own records.

## A backup from a long cut

A node makes a sale in a cut, and is backed up.

1. It makes very many more, which overwrite that sale, and the pair becomes level.
2. Its machine goes back, with its memory, to before that sale. It makes another in its place, and the rest is as above.

Then the backup is put back. In the first run it may be overwritten. In the second it has the only instance of a sale. A record that told the two apart for every backup would grow with every write, as [R9](R09-reused-write-numbers.md) shows. The edge of 4,096 writes is this design's.
In both runs the node has acknowledged writes that its volume lacks, so it must not serve that volume.
But this is no limit, as an independent review showed: keeping the backup as a copy, and serving the peer's volume, suits both runs. G43 and G44 promise an operator that decision. No fix was tried.

## A machine that was rolled back, and then sold in a cut

Its own volume lacks the sales from before the rollback, and its peer's lacks those since. Its clients were told of both, so either volume gives them a wrong answer. [N45](N45-restored-into-a-divergence.md) was that bug.

## Tests

`a_backup_from_a_long_cut_needs_no_operator` is expected to fail. The rollback is in `a_server_that_is_restored_into_a_divergence_serves_nothing_until_an_operator_decides`.
