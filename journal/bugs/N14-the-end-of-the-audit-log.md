# N14: `audit` exits 0 after the end of the log is cut off, even after a clean stop

Status: fixed
Found by: the independent check of the promises.

## How it showed

The last entries of a stopped node's log were removed, and `audit` called it intact.

## Cause

The store learnt the log's head only with a decision.

## Fix

A node that stops saves the head once the log has its last entry. After a crash, routine entries since the last decision can still be cut off unseen: the disks are then as if the power had failed before they were synced.

## Tests

`audit::the_last_entry_cannot_be_cut_off_unseen_after_a_clean_stop` was seen to fail without the fix. The original case passes.

## Cost

A stop makes one more commit, and waits at most half a second for it.
