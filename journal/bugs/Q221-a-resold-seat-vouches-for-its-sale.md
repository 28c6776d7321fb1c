# Q221: a resold seat lets a payment go to another sale

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The winner voided Ann's sale and sold her seat to Bob, who got her rowid. The SQL booked Ann's payment on his sale.

## Cause

The seat's row was as in the base again, and one row with a key other than a rowid counted as proof that its sale was never gone.

## Fix

Only a key that `AUTOINCREMENT` gave out counts as proof. Any other row is one of the ten that are needed.

## Test

`a_seat_that_was_sold_again_does_not_vouch_for_its_sale`

## Cost

More rows that refer to a table's last, updated rows are `key_maybe_reused`.
