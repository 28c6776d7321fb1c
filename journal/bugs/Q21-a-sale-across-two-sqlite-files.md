# Q21: `recover` leaves out, or deletes, a sale across two SQLite files

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

A till committed to two attached files. In 27 of 88 plain cuts, a confirmed sale was in neither the list nor the database, or the SQL deleted it. There was no gap.

## Cause

The base is an image of a crash. In mid-commit its hot journal names the super-journal by its live, absolute path. SQLite found nothing there, and took the commit as done, while the standby had rolled it back.

## Fix

`super_journal.rs` looks for that file inside the version, and changes the journal on the overlay to say the result. If the transaction's main file is not on that file system, it is rolled back, as a gap. `mount` does the same for every journal.

A mount namespace that shows the version at its live path was not built: nothing records that path, and it would not help one's own tools under `mount`.

## Test

`a_commit_across_two_files_is_in_the_base_only_if_its_super_journal_is_gone`

## Cost

`mount` reads every directory of the version once.
