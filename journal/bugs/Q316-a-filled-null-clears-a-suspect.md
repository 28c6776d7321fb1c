# Q316: `recover` books a payment on a sale that differs only in a null

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The winner voided a cash sale. The next had its rowid, its place and a card. The loser's payment was booked on that.

## Cause

The fix of [Q302](Q302-four-more-ways-to-put-a-sale-aside.md) cleared every update that only fills in nulls. That overwrites nothing, but may still be another sale.

## Fix

That rule is [undone](Q319-ordinary-updates-wait.md). Such an update among a table's last numbers is a suspect again.

## Test

`a_payment_is_not_booked_on_a_sale_that_differs_only_in_a_null`.
