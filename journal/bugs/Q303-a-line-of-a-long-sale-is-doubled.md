# Q303: `recover` doubles an amended line of a long sale

Status: fixed
Found by: [a review](../changed-tests/0.4.0-fourth-check.md), before any release had it.

## How it showed

The loser replaced one of a sale's 40 lines, and wrote to a log file. After the SQL the sale had 41 lines, and came to 8,350 pence in place of 8,000 or 8,150.

## Cause

[The rule that deletes wait](../recover-deletes.md) let only a rare value hold a new row back. A sale's key is not rare if over 32 lines have it.

## Fix

A new row also waits if it has a declared parent of a row in its table whose delete waits as `maybe_moved`.
Without a foreign key, a line of such a sale is still doubled. That is a known issue, and [no rule on the rows](../recover-deletes.md#a-sale-that-would-be-there-twice) tells it from a void at a busy till.

## Test

`an_amended_line_of_a_long_sale_is_not_doubled`, in both databases

## Cost

A till or a fare may be a parent too. Then one void that waits makes conflicts of all the new sales that share it.
