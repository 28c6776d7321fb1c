# Q304: `recover` keeps the values of a purge in memory

Status: fixed
Found by: [a review](../changed-tests/0.4.0-fourth-check.md), before any release had it.

## How it showed

A purge of two million values beside a changed file took 107 MiB. By arithmetic, ten million rows would take over 1 GB, which breaks promise Y35.

## Cause

To find the new rows that may stand for a row whose delete waits, `recover` counted each value of those rows in a map.

## Fix

[The values meet in the sorter](../recover-deletes.md#the-values-of-a-purge).

## Test

`a_purge_that_waits_is_not_kept_in_memory`. `a_value_ties_a_new_row_to_a_waiting_delete_if_at_most_32_rows_have_it` shows that the count is still exact. Ten million rows were not run.

## Cost

A sort, with about 25 bytes of temporary space for each use of a value that the two kinds of row may share.
