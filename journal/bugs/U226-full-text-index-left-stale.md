# U226: `recover`'s SQL leaves a full-text index stale

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

After the SQL, the index lacked the loser's row, and the application's delete of that row gave `database disk image is malformed`. The gap spoke only of the index's own tables.

## Cause

The trigger that fills the index is off, and the index's tables get no SQL.

## Fix

The SQL rebuilds the index, or runs the triggers that fill it. Where neither is sure to be right, the index's tables get no SQL. [The design](../recover-indexes.md) has the rules.

## Test

`the_sql_keeps_a_full_text_index_up_to_date`, which was expected to fail. `every_kind_of_full_text_index_finds_just_the_rows_that_the_sql_leaves`, `an_index_of_some_rows_gets_no_others`, `an_r_tree_follows_the_rows_that_its_triggers_put_there`, `an_index_with_external_content_needs_no_trigger`, `no_sql_is_written_that_would_leave_an_index_stale`. One test [has gone](../changed-tests/0.4.0-full-text.md).

## Cost

Sales wait for a rebuild, which reads the whole table. `recover` checks each index with external content, in all three versions.
