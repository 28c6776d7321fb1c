# Q313: `recover` leaves sold seats free, and holds back plain sales

Status: fixed, but for the last rows of a table whose key is one whole number
Found by: an independent tester, before any release had it.

## How it showed

Beside a log or one conflict, the SQL brought the loser's sales but not the updates of their seats or stock. The next ten sales failed, or sold those seats again.
With a foreign key all the sales waited too, and so did 300 sales of a shift whose row the winner had updated.

## Cause

The fix of [Q302](Q302-four-more-ways-to-put-a-sale-aside.md) suspected every update of being another row.

## Fix

A narrower rule came first, and both are now [undone](Q319-ordinary-updates-wait.md). Those last rows wait beside a log, as they did before either.

## Test

`sold_seats_go_in_with_their_sales`, `a_stock_and_the_balances_of_cards_go_in_with_their_sales`, `the_sales_of_a_young_shift_go_in_though_the_winner_has_updated_it`.

Expected to fail: two that begin `the_last_seats_go_in_with_their_sales`, and `an_update_that_only_fills_a_null_goes_in_beside_a_log`.
