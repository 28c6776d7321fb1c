# Q276: a history in conflict holds back every update, while its refund goes in

Status: fixed
Found by: an independent tester.

## How it showed

A trigger kept old values in a history whose numbers clashed. All 50 updates were `maybe_moved`, their refunds went in, and the tickets stayed valid. No release had this.

## Cause

The fix of Q228 took any update in a table that reuses rowids for a departure.

## Fix

Only an update above the last row that the loser kept unchanged is one. Such a row stays a suspect whatever its witnesses say, so what refers to it waits with it.

## Test

`a_refund_goes_in_with_the_update_of_its_sale_or_waits_with_it`

## Cost

If another table has such a table's columns, the loser's update of its last rows is a conflict whenever the winner wrote for them.
