# Q392: `restore` demands `--backup` after a damaged record and a full backup

Status: fixed
Found by: an independent tester.

## How it showed

The newest record was damaged, and the depot ran `backup run --full`, as `check` advises. Each later `restore` refused without `--backup`.

## Cause

The fix of Q372 wants a readable record that names the lost one, and a depot names none that it cannot read.

## Fix

`restore` reads the lost backup's plan, and goes on if a whole backup's `earlier_tip` has all of its writes (`survey.rs`).

If a new generation began between the two, the tips do not show that. So the depot also asks its history about the plan of each backup that has no readable record,
and lists in `covers` those whose data its volume has (`depot/standing.rs`). Unlike `follows`, that does not make them needed.

## Cost

One more object is read for each lost record, also by the depot at each backup, for 16 at most. A plan has one optional field more, which earlier builds pass over.

## Test

`a_backup_is_chosen_if_it_has_the_writes_of_one_whose_record_is_damaged`, `a_restore_takes_the_backup_after_a_damaged_record_only_if_it_has_its_writes`
