# Q460: `recover` doubles sales that both sides archived

Status: open
Found by: an independent tester.

## How it showed

Each side's night job moved the same 50 sales to an archive with a key of its own. `recover` exited 0, and its SQL added them again.
It also brought back a sale that the loser had archived and the winner had voided.

## Cause

A delete held back the row's new place only if the winner still had the row.

## What was tried

A row that both sides had deleted held back any new row with all its columns ([the patch](../../experiments/copies-of-deleted-rows.patch)). That mended the tester's cases, and was undone for [Q462](Q462-a-sale-passes-for-an-archived-copy.md).

Not tried: to hold such a row back only if the winner has a copy of its own, and not to count it as left behind. That would leave the voided sale.

## Tests

Expected to fail: `a_sale_that_both_sides_archived_is_not_doubled`, its twin `..._under_other_names`, and `a_sale_that_the_winner_voided_does_not_come_back_in_the_archive`.
