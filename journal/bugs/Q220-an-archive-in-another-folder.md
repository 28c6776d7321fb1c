# Q220: `recover`'s SQL deletes sales that the loser archived in another folder

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser moved 100 mirrored sales to a new `archive/day-1.db`. `recover` named no gap, and its SQL deleted them.

## Cause

A new SQLite file was sought only in the database's folder, and one level below.

## Fix

At first the loser's whole version was searched for a new SQLite file, which is still a gap. That missed a CSV or a compressed file, and an archive that the base had too.
[The SQL removes rows only if it brings everything else](../recover-deletes.md), so any changed file now holds every delete back.

## Test

`a_new_archive_anywhere_in_the_version_keeps_its_rows_in_the_database`, `a_sale_that_the_loser_exported_to_a_text_file_stays`, `a_void_that_waits_keeps_out_only_the_rows_that_may_stand_for_it`

## Cost

One walk of the file system. Any new SQLite file, a backup too, is a gap if the loser also deleted rows. Beside a log on the same file system, every void is a conflict.
