# Q273: a sale with many times is not found in its JSON

Status: fixed
Found by: an independent tester.

## How it showed

The loser moved 100 sales as JSON into a table without a key. `recover` named the gap, but its SQL deleted them.

## Cause

[Q222](Q222-a-gap-doubles-sales.md) seeks half a row's values as words. JSON writes `10T14` where the row has `10 14`.

## Fix

Words also end between digits and letters. That search has since given way to [a rule that needs none](../recover-deletes.md).

## Test

`a_sale_with_many_times_is_found_as_json_in_a_table_without_a_key`

## Cost

Shorter words match more often, so more deletes wait.
