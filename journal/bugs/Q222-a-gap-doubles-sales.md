# Q222: a gap holds back deletes but not their inserts, which doubles sales

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

Beside an idle unlogged table, 100 renumbered tickets were there twice after the SQL. After one insert in a log without a key, an amended sale had its old lines and its new ones.

## Cause

The fix of [Q23](Q23-moved-rows-are-deleted.md) held back every delete at any gap, and no insert depended on a delete.

## Fix

- An unlogged table holds back the deletes of a table whose columns it has (all deletes, since [Q274](Q274-an-unlogged-outbox.md)). Rows that are listed without SQL hold back a delete if they have at least half of its values, also as words in a text. Other gaps still hold back all.
- A new row waits with the rows that a gap keeps in its table, if it has a parent of theirs or half their values.
- A new row waits with any held delete that has the same contents, in its own table or another.

Holding back every insert of such a table was rejected: one void would keep all the sales out of the SQL. So a replacement with no parent and under half its values in common still goes in
beside the old row, whose delete is listed as a conflict. An update that belongs to a held change goes in too, as beside any conflict.

The searches by words and by half the values have since given way to [another rule](../recover-deletes.md).

## Test

`a_gap_does_not_double_a_sale_that_was_amended`, `an_unlogged_table_holds_back_every_delete_and_the_rows_that_stand_for_them`, `a_row_that_stays_in_its_table_does_not_arrive_in_another`

## Cost

Up to four more passes over the changes, and a hash in memory for each word of a row in a gap. If a gap keeps a sale, the new sales of the same till are conflicts.
