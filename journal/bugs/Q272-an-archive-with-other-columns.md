# Q272: a sale leaves for an archive with other columns, and does not arrive

Status: fixed
Found by: an independent tester.

## How it showed

Both sides archived sales under serial numbers, in a table that lacks one of their columns. After the SQL, 50 of 100 were in neither table. The archive's rows were listed as conflicts.

## Cause

A table counted as a goal only if it had every column by name.

## Fix

Asking for only half the columns missed an archive with other names for them. [The SQL removes rows only if it brings everything else](../recover-deletes.md), so the sale now stays beside any new row in conflict.

## Test

`a_sale_stays_if_an_archive_with_most_of_its_columns_does_not_get_it`, `a_sale_stays_if_an_archive_with_other_names_for_its_columns_does_not_get_it`

## Cost

That of the rule.
