# Q27: `recover`'s SQL applies twice, or to another database

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

Once the application had sent and deleted the rows, the SQL applied again. One database's SQL applied to another with the same tables. A second `recover` called its own rows conflicts, to be entered again.

## Cause

Only the rows guarded it.

## Fix

The SQL checks PostgreSQL's cluster and database, or the end of SQLite's path. It leaves a mark with a hash of each change, which a later `recover` reads. [The design](../recover-trial.md) has the options.

## Test

`no_change_is_put_back_twice_though_its_row_has_gone_or_the_loser_went_on`, `the_sql_applies_to_no_other_database`, `sales_that_an_early_list_put_back_are_not_put_back_again`

## Cost

The live database gains `twinvol_applied`, with a line for each change. SQLite's SQL can be rehearsed only on a copy whose path ends in the same way.
