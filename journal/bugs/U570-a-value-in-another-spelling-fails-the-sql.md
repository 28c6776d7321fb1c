# U570: A unique value in another spelling fails all of `recover`'s SQL

Status: fixed
Found by: an independent check with random schemas, before any release had it.

## How it showed

The loser added the key `7.0` and the winner `7`, or `R7` and `r7` under `NOCASE`. The change was listed without a conflict, and the whole transaction then failed on the unique index. Nothing wrong went in.

## Cause

Unique values were compared by their exact text, and a key only by the walk through the rows.

## Fix

They are compared as foreign keys are: without case, trailing spaces, or the form of a number. That includes each key that is not made of integers.

## Test

`a_unique_value_is_taken_in_another_spelling_too`.

## Cost

Where the database tells `R7` from `r7`, and each side has written one of them, the loser's is held back needlessly. Values that only the database can compare, such as two intervals, still fail the transaction.
