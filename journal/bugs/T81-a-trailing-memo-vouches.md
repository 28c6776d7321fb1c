# T81: A trailing memo vouches for a start that drops a sale

Status: fixed
Found by: an independent test of T5's fix.

## How it showed

With `trailing_memo`, a power loss and one bad sector, the node served the contents from before an acknowledged sale.

## Cause

A start drops an unreadable last commit that the memo does not name, unless the store has noted that the memo was late. A trailing memo was not noted.

## Fix

The note now says that the memo is on time, and in which run. So no memo vouches for a store that 0.2.0 has left, even after a downgrade.

## Test

`a_sale_that_a_trailing_memo_does_not_name` and `no_memo_vouches_for_a_store_that_says_nothing_of_it`.

## Cost

With `trailing_memo`, a torn sector costs the block under it, as a reported loss.
A start with that setting also refuses a log whose end it cannot read. Both also hold for the first start after 0.2.0.
