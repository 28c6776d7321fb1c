# Q313: `recover` leaves sold seats free, and holds back plain sales

Status: fixed, but for [some rows among the last numbers](../recover-updates.md#the-cost)
Found by: an independent tester, before any release had it.

## How it showed

Beside a log or one conflict, the SQL brought the loser's sales but not the updates of their seats or stock. The next ten sales failed, or sold those seats again.
With a foreign key all the sales waited too, and so did 300 sales of a shift whose row the winner had updated.

## Cause

The fix of [Q302](Q302-four-more-ways-to-put-a-sale-aside.md) suspected every update of being another row.

## Fix

An update waits only [on grounds](../recover-updates.md#the-grounds), as Q302's cases have them.

**Cost:** [Q26](Q26-a-payment-goes-to-another-sale.md) is open again for one sale that takes an old key in the middle of its table. That is rarer than a till with seats.

## Test

`sold_seats_go_in_with_their_sales`, `a_stock_and_the_balances_of_cards_go_in_with_their_sales`, `the_sales_of_a_young_shift_go_in_though_the_winner_has_updated_it`.

Expected to fail: `the_last_seats_go_in_with_their_sales_though_a_time_has_changed_too`.
