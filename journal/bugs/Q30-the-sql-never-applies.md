# Q30: `recover` finds no conflict, but its SQL never applies

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

One row that broke a foreign key, an exclusion constraint or a computed unique column, or that needed the loser's new partition or enum value, kept all 100 sales out.

## Cause

`recover` foresaw conflicts from its own model of the schema, and never ran the SQL.

## Fix

It [tries the SQL](../recover-trial.md) on the winner's overlay, and holds back what fails, until the rest goes in.

## Test

`what_postgres_refuses_is_a_conflict_and_the_rest_goes_in`, `what_sqlite_refuses_is_a_conflict_and_the_rest_goes_in`, `sql_that_cannot_be_tried_is_not_written`

## Cost

`recover` runs the SQL at least once, which takes room on the overlay.
