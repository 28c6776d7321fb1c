# Q412: `prune --drop` also removes the last backup before a restore, an import or a merge

Status: fixed
Found by: an independent tester, and the merge by a review.

## How it showed

The first backup after a restore was damaged before any prune had seen it. The operator ran `backup run --full` and `prune --drop`, as advised. The last backup before the restore went too.

## Cause

Only the dropped record showed that the other was the last of its kind, and `prune` looked for that without the dropped ones.

## Fix

It looks with them (`prune/choice.rs`).

## Cost

A thief's record that is dropped can keep a real backup, until that is dropped too.

## Test

`dropping_a_backup_lets_none_go_that_it_has_kept`
