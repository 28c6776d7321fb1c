# Q228: a moved row leaves although its arrival is held back

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser moved a booking to a seat that the winner sold, or reused the rowid of a sale whose archiving was in conflict. The SQL removed the mirrored sale.

## Cause

Only a delete counted as a departure, and only another table as its goal.

## Fix

A delete and an insert with the same contents in one table wait for each other. In a table that reuses rowids, an update is a departure too.

## Test

`a_row_that_got_another_key_or_whose_rowid_was_reused_stays_unless_it_arrives`

## Cost

Rows that differ only in their keys are held back together, if one was deleted and one is in conflict.
