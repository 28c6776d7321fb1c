# T81: A trailing memo vouches for a start that drops a sale

Status: open in part
Found by: an independent test of T5's fix.

## How it showed

With `trailing_memo`, a power loss and one bad sector, the node served the contents from before an acknowledged sale.

## Cause

A start drops an unreadable last commit that the memo does not name, unless the store has noted that the memo was late. A trailing memo was not noted.

## Fix

It now is. A store that 0.2.0 has left has no such note either, and that is open: the note would have to say that the memo is on time.

## Test

`a_sale_that_a_trailing_memo_does_not_name`. The open part has none.

## Cost

With `trailing_memo`, a torn sector costs the block under it, as a reported loss.
A start with that setting also refuses a log whose end it cannot read.
