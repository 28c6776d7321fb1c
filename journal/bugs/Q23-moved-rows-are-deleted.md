# Q23: `recover`'s SQL deletes rows that the loser only moved

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser detached a partition, or renamed its SQLite file at midnight and began a new one. The SQL deleted those 1,000 or 100 mirrored sales from the live database.

## Cause

A table was known by its name, and a database by its path. A gap held back nothing beside it.

## Fix

- A file is known by its inode and birth, and is followed through a rename. A PostgreSQL table is known by its cluster, timeline, database and oid, and has a set of partitions. Another thing under the same name gets no SQL.
- No delete gets SQL while a gap could hide the row, or the loser has made a SQLite file ([anywhere](Q220-an-archive-in-another-folder.md) in its version).
- SQLite's tables have no identity, so updates wait too beside a new table that has all their columns.
- A delete waits if its row's contents are in a conflict in another table.

Rows that the loser moved to another SQLite file that the base has too, or out of the volume, still count as deleted. Nothing tells them from voided ones.

## Test

`a_file_that_was_rotated_or_replaced_loses_no_row_to_the_sql`, `a_partition_that_was_detached_or_dropped_and_a_table_that_was_made_again_lose_no_row`, `a_row_stays_unless_it_arrives_where_the_loser_moved_it`

## Cost

More deletes are left to the operator. A backup that the loser made beside its SQLite file is a gap if it also deleted rows. There are two new reasons, `replaced` and `maybe_moved`.
