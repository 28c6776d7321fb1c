# Q25: `recover`'s SQL breaks a foreign key

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The SQL committed and left a row that referred to nothing, if the key was of a partition, or if it also removed an old orphan.

## Cause

It compared the number of dangling rows before and after, and only for the keys between top tables.

## Fix

It notes the rows that it touches, and checks only those. In PostgreSQL the checks are made from `pg_constraint` as the SQL runs. In SQLite it refuses to run if the foreign keys have changed. [The trial](../recover-trial.md) turns what they find into conflicts.

## Test

`postgres_sql_breaks_no_foreign_key_of_a_partition_nor_one_that_is_added_later`, `an_old_orphan_neither_hides_a_new_one_nor_stops_the_sql`

## Cost

PostgreSQL's SQL needs PL/pgSQL, which every database has unless it was dropped. A child table without an index on its key is still read once, if a parent is deleted.
