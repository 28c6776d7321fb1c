# Q317: one equal row makes `recover` trust a table that was filled again

Status: fixed unless more than a tenth of the rows are equal
Found by: an independent tester, before any release had it.

## How it showed

A side deleted Monday's 20 sales, and numbered Tuesday's from 1. The last two were equal. The SQL overwrote the other 19, or booked a payment on one of Tuesday's.

## Cause

An unchanged row vouched for all below it.

## Fix

It does not if nine rows are updated for each unchanged one, unless they are updated alike.

**Cost:** true updates of nine rows in ten can wait.

## Test

`one_equal_row_does_not_vouch_for_a_table_that_was_filled_again`.

Expected to fail: `many_equal_rows_do_not_vouch_for_a_table_that_was_filled_again`.
