# Q275: a standing seat or the close of the day lets a payment go to another sale

Status: fixed
Found by: an independent tester.

## How it showed

The winner voided the last sale and resold its seat under the same rowid. The SQL booked the loser's payment on the new sale, if the seat was a standing row with an `AUTOINCREMENT` key, or if the winner then closed all sales.

## Cause

A fresh key proves that the seat stayed, and not that its reference did. And [Q225](Q225-a-price-rise-holds-back-all-lines.md) looked only at the columns that name the rows.

## Fix

A reference that may be null is only one of the ten witnesses that are needed. A row stays a suspect if it changed a column that any other updated row kept.
These remain signs, and no proof: see Q26.

## Test

`neither_a_standing_seat_nor_the_close_of_the_day_vouches_for_a_sale`

## Cost

More rows that refer to a table's last, updated rows are `key_maybe_reused`.
