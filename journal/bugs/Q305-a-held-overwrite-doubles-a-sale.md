# Q305: `recover` doubles an archived sale whose number was used again

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The loser archived its last sale, the next sale took its rowid, and a log file grew. After the SQL the old sale was in both tables.

## Cause

That looks like an update, which [waited](../recover-deletes.md). But only a delete that waited held new rows back.

## Fix

Such an update holds them back too, by the values and parents that it would take from its row.

## Test

`an_archived_sale_is_not_doubled_if_the_next_took_its_number`

## Cost

A new row that has a rare old value of such an update by chance is a conflict.
