# Q225: a price rise holds back every line of every sale

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The winner raised all prices. All the loser's lines were `key_maybe_reused`, and its 100 invoices went in without them.

## Cause

The fix of [Q26](Q26-a-payment-goes-to-another-sale.md) suspected every updated row above the last unchanged one.

## Fix

A column names those rows if it has kept at least ten different values, and more than any column has new ones. A row that has kept all such columns is no suspect.
The mere length of the run was rejected, since a table that was emptied and filled again makes one as long.

The lines are still conflicts if under ten rows were updated, or if each got a value of its own, such as its own time of change.

## Test

`a_rise_of_all_prices_is_no_reuse_of_rowids_but_a_table_that_was_filled_again_is`

## Cost

A hash in memory for each value of those rows. A table that is filled again passes if it has the same names in the same order, and less variety in all that is new.
