# Q26: `recover`'s SQL ties a row to another sale, or another large object

Status: fixed for keys of any kind, and for large objects; open where [an exception](../recover-updates.md#three-exceptions-that-are-no-proof) wrongly clears a row
Found by: an independent tester, before any release had it.

## How it showed

The winner voided its last sale, and SQLite gave that rowid to the next. The loser's payment was booked on that. In PostgreSQL, a row came back with the oid of the winner's large object.

## Cause

A delete and an insert looked like an update. An oid was taken for a plain number.

## Fix

An updated row is a suspect [unless something shows that it was never gone](../recover-updates.md). What the other side wrote for a suspect is `key_maybe_reused`. A row that gets a new oid is `large_object`.

At first only a table's last rows were suspected, if their key was one whole number. That missed texts, keys of several columns, and a number below one that is kept.

## Test

`a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid`, `a_payment_is_not_booked_on_a_sale_that_took_any_key_of_an_old_one`, `an_exported_sale_is_not_overwritten_whatever_its_key`, `a_row_that_names_a_new_large_object_gets_no_sql`.

Expected to fail: `a_payment_is_not_booked_on_the_winners_next_sale_of_all_the_same_seats`, `an_exported_sale_is_not_overwritten_by_one_with_the_same_ten_lines`.

## Cost

[More conflicts, and up to three more passes](../recover-updates.md#the-cost).
