# Q229: a busy sequence keeps the SQL out

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The SQL changed only `sales`, but gave up in 8 of 9 tries, since a camera's sequence was never idle at the same time.

## Cause

The sequences were locked together with the tables.

## Fix

Each sequence is moved first, in a short transaction of its own, which also ends in another database or if the SQL was applied before.

## Test

`a_sequence_need_not_be_idle_when_the_tables_are`

## Cost

SQL that then fails has skipped numbers, though it has changed no row.
