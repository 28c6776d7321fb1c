# Q318: one row with a serial key makes `recover` trust its parent

Status: fixed for a table that the loser replaced; open otherwise
Found by: an independent tester, before any release had it.

## How it showed

The loser set two sequences back, and Tuesday's lines equalled Monday's. The SQL overwrote Monday's 20 sales.
Or the winner's void left an orphan, the next sale took the rowid, and the loser's payment was booked on that.

## Cause

One unchanged row with a key from a sequence counted as ten others.

## Fix

It counts as one if the loser has replaced the parent's table.
The orphan's rows are just those of an amended sale. If it counted as one too, each update of a last row with under ten children would hold back the other side's rows for it, as in [a young shift](Q313-sold-seats-stay-free.md).

**Cost:** more updates of such a table wait.

## Test

`one_equal_line_does_not_vouch_for_a_sale_whose_numbers_were_set_back`.

Expected to fail: `an_orphan_does_not_vouch_for_the_sale_that_took_its_parents_rowid`.
