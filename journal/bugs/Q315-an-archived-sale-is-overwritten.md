# Q315: `recover` overwrites a sale whose archiving is a conflict

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser archived its last sale, and the next took its rowid. The archive's row was a conflict, and the SQL overwrote the sale, which was then in neither table.

## Cause

The fix of [Q302](Q302-four-more-ways-to-put-a-sale-aside.md) tied only deletes to their copies, since suspects waited anyway. But one that passed for a counter, or had ten lines, did not.

## Fix

That rule is [undone](Q319-ordinary-updates-wait.md). An update among the last numbers waits for its copy again, whatever speaks for its row.

## Test

`a_sale_whose_archiving_waits_is_not_overwritten_whatever_speaks_for_its_row`.
