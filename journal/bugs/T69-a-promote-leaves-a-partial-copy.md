# T69: A promote while the peer catches up leaves a needless `COPY_UNREADABLE`

Status: fixed
Found by: an independent test of snapshots.

## How it showed

Both nodes called a copy unreadable, although another copy had all of its sales. Nothing is lost, but it leads to a false loss: see [U5](U5-a-false-loss-after-a-promote-in-a-fetch.md).

## Cause

The peer sets its half-fetched replica aside as a partial copy. That names no writes, so nothing can prove that the whole copy has them.

## What was tried

The peer's copy is the very version that the replica was to become. So in `experiments/replica-as-the-peers-copy.patch` the replica goes on as this node's instance of that copy, with the blocks that it still misses. Unlike [N164](N164-a-needless-partial-copy.md)'s attempt, it does so only if none of those shows an earlier write. The script and the test then passed.

But seed 426 of `--switches` failed. A `promote --force` of that half-fetched copy gave a volume without some sales of the copy that both nodes list, and no loss was reported. Refusing it would take away G11's promotion of a partial version after the peer's death.
Of the first 3,000 such seeds, only that one fails. The sale stays in the peer's copy there, but to pass it the oracle would need a new excuse.
Nor does the patch help if the peer wrote more in a second cut before it promoted.

Dropping the replica would put its sales on one disk until the whole copy has arrived, as in [T2](T02-an-import-drops-the-peers-sales.md). Ending the partial copy afterwards was not built, since only an operator may end a listed copy.

## Fix

See U5. The replica stays on its node, unlisted, until the whole copy has arrived.

## Tests

`a_half_fetched_replica_goes_on_as_the_copy` failed before. `what_had_arrived_of_that_copy_outlasts_the_other_disk` holds what the partial copy is for.

## Cost

See U5.
