# Q392: `restore` demands `--backup` after a damaged record and a full backup

Status: fixed, if the next backup is of the same generation
Found by: an independent tester.

## How it showed

The newest record was damaged, and the depot ran `backup run --full`, as `check` advises. Each later `restore` refused without `--backup`.

## Cause

The fix of Q372 wants a readable record that names the lost one, and a depot names none that it cannot read.

## Fix

`restore` reads the lost backup's plan, and goes on if a whole backup's `earlier_tip` has all of its writes (`survey.rs`).

If a new generation began between the two, nothing at head office shows that, and it still asks.

A fix for that was built and undone ([the patch](../../experiments/covers-and-ledger-lines.patch)). The depot listed, in a new field, the backups without a readable record whose writes its volume had.
An independent tester showed that its history may not know an earlier build's import, so that `prune` deleted the last backup before that. A store that answers 403 for a missing plan also stopped all backups.

## Cost

One more object is read for each lost record.

## Test

`a_backup_is_chosen_if_it_has_the_writes_of_one_whose_record_is_damaged`

Expected to fail: `a_restore_takes_the_backup_after_a_damaged_record_and_a_cut`.
