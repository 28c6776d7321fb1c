# U225: `recover`'s SQL fails on a partial unique index, with no conflict

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

The loser cancelled one booking of a seat, and revived an older one. The winner did nothing. The SQL failed as a whole, each time.

## Cause

Both rows were updated in place, in the order of their keys.

## Fix

In a table with such an index, every update is a delete and an insert, as for other unique columns.

## Test

`postgres_sql_neither_applies_twice_nor_fires_a_trigger_nor_pays_for_the_winners_sale` and
`sqlites_sql_pays_for_no_sale_of_the_winners_and_trips_over_no_partial_index`.
