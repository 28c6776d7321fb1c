# Q270: reused rowids overwrite sales that went to a new file

Status: fixed
Found by: an independent tester.

## How it showed

The loser moved 100 sales to a new SQLite file and sold on with the same rowids. `recover` exited 0, and its SQL overwrote all 100.

## Cause

Only deletes made `recover` look for a new file, and only they waited for a gap.

## Fix

An update above the last row that the loser kept unchanged counts as a delete there.

## Test

`a_sale_in_a_new_archive_is_not_overwritten_by_the_next_with_its_rowid`

## Cost

Beside a gap, a true update of a table's last rows is a conflict. The rows are read once more if any table reuses rowids.
