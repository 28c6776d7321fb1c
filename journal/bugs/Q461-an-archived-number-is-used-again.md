# Q461: `recover` inserts a sale under a number that the other side has archived

Status: fixed for an archive with all the table's columns and a plain key; open for others
Found by: an independent tester.

## How it showed

Both sides counted on from ticket 50, and one side's night job had archived its own. The SQL went in without a conflict.
Each later run of the job then failed on the archive's key, or dropped the loser's sales if it ignored conflicts.

## Cause

Keys were compared only within one table.

## Fix

A new row is `key_used_by_both` if one side has the number in a table that a sequence numbers, and the other has passed that number, lacks the row, and has it in a new row of an archive.
An archive is a table with all the first one's columns, which does not number that column by itself.

| Option | Verdict |
|---|---|
| Any number that the winner's sequence has passed | Not built. PostgreSQL's recovery moves a sequence on by up to 32, and a queue that the winner has sent looks the same. Both would hold back ordinary rows |
| **Also demand the archived row** | Chosen. It misses an export, an archive with other columns, and keys without a sequence. If both sides archived the number, only the archive's own key finds it |

An independent tester showed that it also misses an archive that numbers its own key as the table does, a key of a number and a day, and a table with a column such as `sale_id` of its own.

**Cost:** those sales are entered by hand, as they are if no job has run. As after any conflict, the loser's deletes then wait, and so do new rows with the same parents: 201 of 300 in that tester's case.

## Tests

`a_number_that_both_sides_gave_out_is_a_conflict_though_one_has_archived_it`, `a_table_with_the_same_columns_and_numbers_of_its_own_is_no_archive`.

Expected to fail: `a_number_that_both_sides_gave_out_is_a_conflict_though_the_winner_has_exported_it`.
