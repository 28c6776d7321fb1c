# Q235: After a move to another store, `prune` removes a period's first backup

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

The very first backup arrived after later ones, and was removed in their favour.

## Cause

A period's first was the first to arrive, by either date.

## Fix

By the depot's date, the lowest number stays too.

## Cost

None.

## Test

`backups_that_were_copied_in_any_order_keep_the_first_of_their_day`.
