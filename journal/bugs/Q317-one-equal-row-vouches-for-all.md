# Q317: one equal row makes `recover` trust a table that was filled again

Status: open
Found by: an independent tester, before any release had it.

## How it showed

A side deleted Monday's 20 sales, and numbered Tuesday's from 1. The last two were equal. The SQL overwrote the other 19, or booked a payment on one of Tuesday's.

## Cause

An unchanged row vouches for all below it, and a text key is never suspected.

## Fix

None. A rule distrusted a table with nine updated rows for each unchanged one. New fares or a full train look the same, so it was [undone](Q319-ordinary-updates-wait.md).

## Test

Expected to fail: `one_equal_row_does_not_vouch_for_a_table_that_was_filled_again`, `many_equal_rows_do_not_vouch_for_a_table_that_was_filled_again`.
