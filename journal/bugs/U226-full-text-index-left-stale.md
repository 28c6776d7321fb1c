# U226: Nothing says that `recover`'s SQL leaves a full-text index stale

Status: open
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

After the SQL, the index lacked the loser's row, and the application's delete of that row gave `database disk image is malformed`. The gap spoke only of the index's own tables.

## Cause

The trigger that fills the index is off, and the index's tables get no SQL.

## Fix

The gap and the manual say to rebuild the index. The SQL does not do it, since only an index that has its content can be rebuilt, and it may need the application's own tokenizer.

## Test

`a_full_text_index_is_a_gap_that_says_to_rebuild_it`. `the_sql_keeps_a_full_text_index_up_to_date` is expected to fail.
