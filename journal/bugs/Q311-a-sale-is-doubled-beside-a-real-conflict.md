# Q311: `recover` doubles an amended sale that the winner has changed

Status: fixed
Found by: an independent tester.

## How it showed

The loser amended a ticket by a delete and an insert, and the winner marked the old row as printed. After the SQL the ticket was there twice.

## Cause

Only a delete that waited as `maybe_moved` held back the rows that may stand for it.

## Fix

Any delete in conflict does, if the winner still has the row and its table gets SQL. A new row that then waits is left behind, so the other deletes wait too.

**Cost:** more conflicts, and the passes of [the rule](../recover-deletes.md#the-cost) can run twice.

## Test

`an_amended_sale_is_not_doubled_if_the_winner_has_changed_the_old_one`.
