# Q460: `recover` doubles sales that both sides archived

Status: fixed for an archive of whole rows; open for others
Found by: an independent tester.

## How it showed

Each side's night job moved the same 50 sales to an archive with a key of its own. `recover` exited 0, and its SQL added them again.
It also brought back a sale that the loser had archived and the winner had voided.

## Cause

A delete held back the row's new place only if the winner still had the row.

## Fix

A row that both sides deleted holds back a new row that has all its columns, key included. The key of `sales` may be called `sale_id` there.

The rules for a row that stays were not widened. They match contents without the key, or a parent, so a purge on both sides would hold back the next sales.
For the same reason, a copy that lacks a column, renames one or has another value still goes in. So does a sale that both sides gave a new key.

**Cost:** a copy that waits is left behind, so the loser's other deletes wait too, with their copies. One void of the winner's can so leave a night's archiving to the next run.
A basket that the loser sold and the winner dropped holds back its sale, if that has all its columns.

## Tests

`a_sale_that_both_sides_archived_is_not_doubled`, `a_sale_that_the_winner_voided_does_not_come_back_in_the_archive`, `sales_go_in_though_both_sides_have_removed_rows_like_them`.

Expected to fail: `a_sale_that_both_sides_archived_is_not_doubled_under_other_names`.
