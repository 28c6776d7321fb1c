# Q236: `backup run --full` exits 0 without a copy that was dropped

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

The newest backup and its copy were dropped. The next run left the copy out, with no warning.

## Cause

It picked the removed name again, and took the copy for sent.

## Fix

It takes the next number whose name is not removed.

## Cost

None.

## Test

`a_copy_that_was_dropped_with_the_newest_backup_goes_with_the_next`.
