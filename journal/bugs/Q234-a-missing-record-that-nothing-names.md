# Q234: A missing record that no prune has seen, and no other names, passes `check`

Status: fixed for backups that this build sends
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

A released copy's record went missing before any prune had run. `check` and `prune` exited 0, and its data would have gone after three days.

## Cause

`check` writes nothing, and a sender that is killed just before its record leaves the same objects.

## Fix

After its record, a sender writes a receipt. A receipt without a record fails `check`, and stops `prune` until the record is put back or the backup is dropped.
The receipt lies among the claims, which earlier builds pass over and delete with their backup. A prune deletes it once its ledger has the backup.

A backup has no receipt if an earlier build sent it, or its sender was killed just after the record. If that record goes before a prune has seen it, `check` only tells of it. A copy then keeps its data until `--drop`, and any other backup for three days.

## Cost

One more request, and a tiny object, for each backup. A copy that was given up just before its record keeps its room, and its base.

## Test

`a_missing_record_that_nothing_names_and_no_prune_has_seen_fails_a_check`, `a_copy_that_is_given_up_with_all_of_its_data_stays`
