# Q274: sales that went to an unlogged outbox are deleted

Status: fixed
Found by: an independent tester.

## How it showed

The loser moved 100 sales as JSON into an unlogged table. `recover` named the gap, but its SQL deleted them.

## Cause

[Q222](Q222-a-gap-doubles-sales.md) let an unlogged table hide only the rows of a table whose columns it has.

## Fix

Nothing is known of its rows, so it holds back every delete. Going by its columns' types was rejected: two integers can hold a sale.

## Test

`an_unlogged_table_holds_back_every_delete_and_the_rows_that_stand_for_them`

## Cost

Beside any unlogged table of the loser's, all deletes are conflicts, and so are the new rows that are like them.
