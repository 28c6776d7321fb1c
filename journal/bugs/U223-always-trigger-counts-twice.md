# U223: `recover`'s SQL fires an `ENABLE ALWAYS` trigger again

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

A trigger counted sales. The loser made one, and after the SQL the count was 2.

## Cause

`session_replication_role` does not turn off such a trigger or rule, and turns on those that are `ENABLE REPLICA`.

## Fix

Such a table's changes get no SQL, and are a named gap.

## Test

`postgres_sql_neither_applies_twice_nor_fires_a_trigger_nor_pays_for_the_winners_sale`.
