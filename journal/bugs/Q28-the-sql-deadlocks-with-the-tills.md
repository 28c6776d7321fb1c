# Q28: `recover`'s SQL deadlocks with the tills

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

With eight tills at work, PostgreSQL ended 2 to 11 sales, and mostly the SQL too.

## Cause

It locked its tables in the order of their names, and waited for one while it held another.

## Fix

It waits only for its first lock. If a later one is busy, it lets go and begins with that. The mode is `EXCLUSIVE`, since a till that has locked a row with `FOR UPDATE` would otherwise deadlock with it too. A sequence cannot be locked with `NOWAIT`, so that waits for 1 ms.

## Test

`the_sql_holds_no_table_while_it_waits_for_a_sale`

## Cost

It gives up if its tables are never all free for 10 s.
