# Q318: one row with a serial key makes `recover` trust its parent

Status: open
Found by: an independent tester, before any release had it.

## How it showed

The loser set two sequences back, and Tuesday's lines equalled Monday's. The SQL overwrote Monday's 20 sales.
Or the winner's void left an orphan, the next sale took the rowid, and the loser's payment was booked on that.

## Cause

One unchanged row with a key from a sequence counts as ten others, and a key from a sequence is never suspected.

## Fix

None. A rule counted it as one if the loser had replaced the parent's table, and was [undone](Q319-ordinary-updates-wait.md).
The orphan's rows are just those of an amended sale.

## Test

Expected to fail: `one_equal_line_does_not_vouch_for_a_sale_whose_numbers_were_set_back`, `an_orphan_does_not_vouch_for_the_sale_that_took_its_parents_rowid`.
