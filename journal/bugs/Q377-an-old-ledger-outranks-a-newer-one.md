# Q377: A ledger that is put back outranks one that was begun afresh

Status: fixed
Found by: an independent tester.

## How it showed

The ledger was lost, a prune began a new one, and the old one was then put back. `check` failed for the backups that had been pruned meanwhile, and `prune` stopped. Nothing was lost.

## Cause

The highest number counts, and a new ledger begins at 1.

## Fix

A first ledger notes when it was written, and each later one inherits that. If a complete ledger with a lower number was begun later than the highest, its contents count (`ledger.rs`).
The next prune writes them under the next number, and deletes both.

A first number from the clock, or a rank by arrival, would each let a killed prune's late first ledger outrank all that were written since. Here it cannot, since a first ledger is never complete.
So the clock decides only between two lines, and there are two only after all ledgers were deleted. If it is wrong then, the needless error is back.

## Cost

One more field. A reader that finds several ledgers reads each. A ledger that is put back over one of the same number still replaces it.

## Test

`a_ledger_that_is_put_back_does_not_outrank_a_newer_one`, `a_first_ledger_that_lands_late_outranks_none`
