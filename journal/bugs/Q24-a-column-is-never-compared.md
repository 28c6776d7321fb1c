# Q24: `recover` never compares a SQLite column that is named in Latin-1

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser changed 50 rows in such a column. `recover` listed none, with exit status 0.

## Cause

The name was read with a replacement character, and SQLite takes an unknown name in double quotes for a string.

## Fix

Such a name is refused, as is one with a line's end that `sqlite3` would change. Columns are read with their table's name in front, so an unknown one is an error.

## Test

`a_name_that_sqlite3_cannot_be_given_is_refused`

## Cost

Such a file gets no list.
