# Q26: `recover`'s SQL ties a row to another sale, or another large object

Status: fixed for keys that are one whole number, and for large objects; open for other keys that the application gives out twice
Found by: an independent tester, before any release had it.

## How it showed

The winner voided its last sale, and SQLite gave that rowid to the next. The loser's payment was booked on that. In PostgreSQL, a row came back with the oid of the winner's large object.

## Cause

A delete and an insert looked like an update. An oid was taken for a plain number.

## Fix

In either database, an updated row whose key is a whole number without `AUTOINCREMENT` or a sequence is a suspect, unless that side has kept a higher row unchanged, or enough rows that refer to it. What the other side wrote for a suspect is `key_maybe_reused`. A row that gets a new oid is `large_object`.

Suspecting every updated parent would hold back all the sales of a till whose row has a counter. The rule is not exact: a side that makes a higher row, or ten rows that refer to the sale, again with just the same values passes it. Nor does it see a text or a key of several columns that the application gives out twice, or a number below one that is kept. Nothing in the rows tells that from an update, and suspecting each such parent would hold back the sales of every customer who has changed an address. [Two wider rules](../recover-updates.md) were tried and undone.

## Test

`a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid`, `a_row_that_names_a_new_large_object_gets_no_sql`. `a_payment_is_not_booked_on_a_sale_that_the_application_gave_the_same_number`.

Expected to fail: its twin `..._the_same_name`, `…_took_the_text_key_of_an_old_one`, `…_took_both_key_columns_of_an_old_one`, `…_took_a_number_below_the_last`, `an_exported_sale_is_not_overwritten_whatever_its_key`,
`a_payment_is_not_booked_on_the_winners_next_sale_of_all_the_same_seats`, `an_exported_sale_is_not_overwritten_by_one_with_the_same_ten_lines`, `a_sequence_has_gone_back_only_if_it_stands_below_a_key_of_the_base`.

## Cost

Up to three more passes over the sorted rows, and [a sort](Q312-updates-fill-memory.md). A payment for the very last sale of the base is a conflict if the winner has updated that sale.
