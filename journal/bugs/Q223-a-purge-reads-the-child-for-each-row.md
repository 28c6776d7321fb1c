# Q223: the SQL's check reads a child table once for each deleted parent

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

With 200 deleted baskets beside 500,000 sales whose foreign key had no index, a sale waited 10 s for the SQL's lock.

## Cause

The planner could not tell how many keys had gone, and chose a nested loop.

## Fix

The keys go into a temporary table, which is analysed and joined to the child.

## Test

`a_purge_reads_a_child_table_without_an_index_once`

## Cost

None known.
