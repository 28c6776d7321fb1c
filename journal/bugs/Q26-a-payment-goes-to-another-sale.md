# Q26: `recover`'s SQL ties a row to another sale, or another large object

Status: fixed for large objects, and where there are [grounds to suspect the update](../recover-updates.md#the-grounds); open without them, or where an exception wrongly clears a row
Found by: an independent tester, before any release had it.

## How it showed

The winner voided its last sale, and SQLite gave that rowid to the next. The loser's payment was booked on that. In PostgreSQL, a row came back with the oid of the winner's large object.

## Cause

A delete and an insert looked like an update. An oid was taken for a plain number.

## Fix

An updated row is a suspect [on certain grounds](../recover-updates.md). What the other side wrote for a suspect is `key_maybe_reused`. A row that gets a new oid is `large_object`.

At first only a table's last rows were suspected, if their key was one whole number. That missed texts, keys of several columns, and a number below one that is kept.
Then every update was suspected, which [did more harm](Q313-sold-seats-stay-free.md). So that number is missed again, and one exported sale can be overwritten whatever its key.

## Test

`a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid`, `…_took_the_text_key_of_an_old_one`, `…_took_both_key_columns_of_an_old_one`, `a_row_that_names_a_new_large_object_gets_no_sql`.

Expected to fail: `a_payment_is_not_booked_on_a_sale_that_took_a_number_below_the_last`, `an_exported_sale_is_not_overwritten_whatever_its_key`,
`a_payment_is_not_booked_on_the_winners_next_sale_of_all_the_same_seats`, `an_exported_sale_is_not_overwritten_by_one_with_the_same_ten_lines`.

## Cost

[More conflicts, and up to three more passes](../recover-updates.md#the-cost).
