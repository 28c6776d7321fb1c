# K61: A flipped bit in the memo's last save yields the one before, unreported

Status: fixed
Found by: a review of the code that reads the memo.

## How it showed

A node was stopped or killed, and one bit of its memo's newest slot flipped. It started with the save before, and health was OK. That memo would have passed a data disk that had lost the last sales.

## Cause

A slot with a wrong hash always passed for a torn save. The stamp knew better, since it is set only once a save is durable, but it was asked only about a file whose times had changed. The tests damaged only all slots at once.

## Fix

A stamp that names a later save gives `MEMO_LOST`, whatever the times are. The older memo still counts for what it names, and vouches for no unreadable commit. The proof of a clean stop no longer sets such a stamp back.

To drop the older memo too would have let a disk serve that even this one shows to be old.

## Test

`a_flipped_bit_in_the_memos_last_save_is_reported` fails without the fix.

## Changed tests

`roll_back_memo` and `a_save_that_is_torn_at_any_sector` left a stamp that named a later save, as no snapshot or torn save does. No assertion changed.

## Cost

A flipped bit in the last digits of the stamp's sequence can give `MEMO_LOST` too.
