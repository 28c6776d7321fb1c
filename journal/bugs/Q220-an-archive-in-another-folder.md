# Q220: `recover`'s SQL deletes sales that the loser archived in another folder

Status: fixed for SQLite files; open for exports in other forms
Found by: an independent tester, before any release had it.

## How it showed

The loser moved 100 mirrored sales to a new `archive/day-1.db`. `recover` named no gap, and its SQL deleted them.

## Cause

A new SQLite file was sought only in the database's folder, and one level below.

## Fix

The loser's whole version is searched, if the SQL would remove a row. Rows that the loser exported in another form, such as CSV or a compressed file, still count as deleted. They are listed whole.

## Test

`a_new_archive_anywhere_in_the_version_keeps_its_rows_in_the_database`. `a_sale_that_the_loser_exported_to_a_text_file_stays` is expected to fail.

## Cost

One walk of the file system. Any new SQLite file, a backup too, is a gap if the loser also deleted rows.
