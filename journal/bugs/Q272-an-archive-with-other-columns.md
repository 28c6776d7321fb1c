# Q272: a sale leaves for an archive with other columns, and does not arrive

Status: open
Found by: an independent tester.

## How it showed

Both sides archived sales under serial numbers, in a table that lacks one of their columns. After the SQL, 50 of 100 were in neither table. The archive's rows were listed as conflicts.

## Cause

A table counted as a goal only if it had every column by name.

## Fix

In part. Half the columns are enough, if they are at least two. An archive with other names for its columns, or one that keeps a row as one text under a key, is still not noticed.

## Test

`a_sale_stays_if_an_archive_with_most_of_its_columns_does_not_get_it`. What is open: `a_sale_stays_if_an_archive_with_other_names_for_its_columns_does_not_get_it`, an expected failure.

## Cost

Rows that agree in the shared columns wait together, even if neither was moved.
