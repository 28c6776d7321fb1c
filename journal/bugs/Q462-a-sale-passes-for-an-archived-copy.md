# Q462: A sale passes for an archived copy, and holds back all the others

Status: fixed, by undoing the fix of Q460
Found by: an independent tester of that fix. No release has it.

## How it showed

Both sides dropped a departed train's free seats. None of the loser's 200 sales went in, all their payments did, and the next sales resold their seats. One basket that both sides had deleted held back 305 sales.

## Cause

A sale has all the columns of the seat or basket that it replaces, so it passed for a copy. A row that is held back makes every delete wait, and those hold back each new row with the same parent.

## Fix

The rule is gone, and Q460 is open again. Its case needs a night job on both sides, and this one only ordinary sales.

## Test

`sales_go_in_though_both_sides_have_dropped_the_seats_that_they_took`.

## Cost

Q460.
