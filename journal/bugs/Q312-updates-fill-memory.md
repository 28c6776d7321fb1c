# Q312: `recover` keeps a table's updates in memory

Status: fixed
Found by: a review.

## How it showed

Its memory grew by 16 bytes for each value of each updated row, if a side had updated all of a table.

## Cause

The search for reused keys kept a hash of every such value, and the suspects in a map.

## Fix

It counts at most 4,096 different values of a column, for one table at a time. The suspects meet the rows that refer to them in a sorter. Memory keeps two bytes for each updated row, and one more for each change.

**Cost:** one more pass and a sort, and 20 MiB beside the sorter's.

## Test

`the_updates_of_a_whole_table_are_not_kept_in_memory`.
