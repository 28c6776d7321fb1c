# Q310: `recover` doubles an archived sale whose ticket is a number

Status: fixed
Found by: an independent tester.

## How it showed

The loser moved a sale to an archive with other columns, and wrote a log. The delete waited, but the archive's row went in.

## Cause

A rare number tied two rows only within one column.

## Fix

A rare number of four or more characters ties rows in any columns, as a text does. A key that a sequence has just given out ties nothing.

**Cost:** an unrelated new row waits if it has such a number by chance. A shorter number still ties nothing in another column.

## Test

`an_archived_sale_is_not_doubled_if_only_its_number_ties_the_two`.
