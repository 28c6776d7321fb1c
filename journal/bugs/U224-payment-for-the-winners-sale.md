# U224: `recover` ties the loser's payment to the winner's sale

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

Both sides made sale 7. The loser's payment for its own had no conflict, and its SQL paid for the winner's. It took one of these declared foreign keys:
to a `NOCASE` key in another case, from an integer to a `numeric(9, 2)`, on a computed column, or on one partition.

## Cause

Ties were followed by exact text, and a foreign key that did not fit the listed columns and tables was dropped without a word.

## Fix

Ties ignore case, trailing spaces and a fraction's last zeros, which can only hold back more. A table with a foreign key that cannot be followed is a named gap.
A key between unlike types, such as a date and a timestamp, is still followed by its text. The manual says so.

## Test

`postgres_sql_neither_applies_twice_nor_fires_a_trigger_nor_pays_for_the_winners_sale` and
`sqlites_sql_pays_for_no_sale_of_the_winners_and_trips_over_no_partial_index`.
