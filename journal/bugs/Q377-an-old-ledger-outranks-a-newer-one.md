# Q377: A ledger that is put back outranks one that was begun afresh

Status: open
Found by: an independent tester.

## How it showed

The ledger was lost, a prune began a new one, and the old one was then put back. `check` failed for the backups that had been pruned meanwhile, and `prune` stopped. Nothing was lost.

## Cause

The highest number counts, and a new ledger begins at 1.

## Fix

None. Two ways were weighed on paper. A first number from the clock, or a rank by arrival, would each let a killed prune's late first ledger outrank all that were written since.
That would trade a needless error for lost facts. Deleting the ledger that was put back ends the error.

A third way was built and undone ([the patch](../../experiments/covers-and-ledger-lines.patch)): each ledger inherited the time at which its line began, and the newest line counted.
An independent tester showed that an earlier build's prune drops that field, so that an older ledger then outranked a newer one.

## Cost

None.

## Test

Expected to fail: `a_ledger_that_is_put_back_does_not_outrank_a_newer_one`.
