# Q22: one bad block in the loser's log gives a short list that looks whole

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser had confirmed 400 sales, and one block of its PostgreSQL log was unreadable. `recover` listed 107, with exit status 0.

## Cause

PostgreSQL takes a failed read for the end of its log. `recover` asked only about a copy's known damage, and only before reading.

## Fix

Every read and write of an overlay goes through nbdfuse, which prints each failure. Those lines are kept in memory. Any of them, or the end of nbdfuse, fails `recover`, `diff --files`, `mount` and `unmount`.

Counting in the daemon would miss failed writes to the overlay, and a daemon that has gone.

## Test

`a_bad_block_in_the_losers_log_is_an_error_and_not_a_shorter_list`

## Cost

A bad block that the kernel only reads ahead fails the run too. `unmount` exits 1 after a failed read, though it has unmounted.
