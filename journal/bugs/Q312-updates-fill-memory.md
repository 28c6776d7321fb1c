# Q312: `recover` keeps a table's updates in memory

Status: fixed for the values; the keys are still kept
Found by: a review.

## How it showed

Its memory grew by 16 bytes for each value of each updated row, if a side had updated all of a table.

## Cause

The search for reused keys kept a hash of every such value, and the suspects in a map.

## Fix

The different values are counted in a sorter, so the verdicts are the same. Memory keeps the key of each updated row at a table's end, some tens of bytes, and a byte for each column of each pattern of changed columns.

**Cost:** if ten or more such rows are updated, one more pass and a sort, and 4 MiB beside the sorter's.

## Test

`the_updates_of_a_whole_table_are_not_kept_in_memory`.
