# U222: `recover`'s SQL applies twice to a table with a deferrable key

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

With `PRIMARY KEY DEFERRABLE`, the SQL succeeded twice, and left two rows with one key.

## Cause

PostgreSQL checks such a key by a trigger, and the SQL turns triggers off.

## Fix

The SQL looks for such duplicates before it commits. A table with a deferrable exclusion constraint gets no SQL, and is a named gap.

## Test

`postgres_sql_neither_applies_twice_nor_fires_a_trigger_nor_pays_for_the_winners_sale`.
