# Q472: A planted bug counts as caught by a failure that is there without it

Status: fixed
Found by: a review, after [Q470](Q470-a-late-write-after-a-short-hang-of-the-memo.md) failed the row with no bug.

## How it showed

A name that plants nothing was "caught" by Q470's seed. So a bug that all else missed would have been too. The whole list still exited with 1, for its first row.

## Cause

`scripts/planted` ran a named test again with no bug planted, but neither the random schedules nor the drill.

## Fix

When a batch of seeds fails, the same batch runs with no bug, and each kind of failure that it has there is left out. A drill's finding counts only if the drill passes with no bug.
A planted bug can still shift a schedule onto a rare open bug that the batch does not show otherwise, so read any lesser finding of a high seed.

The run at 9401a063 stands. It caught all 197 bugs: 164 by a named test, and 33 in the first batch of seeds, which passed with no bug.

**Cost:** each batch that fails runs once more, for all bugs together.

## Test

By hand, on the 20 seeds around Q470's: the name that plants nothing is now missed, `no-copy` is still caught, and the row with no bug still fails. The drill's part ran only against a stand-in.
