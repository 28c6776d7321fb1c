# Q372: `restore` passes over a backup whose record is missing or damaged

Status: fixed
Found by: an independent tester.

## How it showed

`check` failed, but `restore` exited 0 with no warning, and without a sale. The newest record was missing, or that of one side of a divergence was damaged.

## Cause

`restore` did not look at receipts. And it heeded a damaged record only if no readable head had a higher number, although numbers do not order two sides.

## Fix

Without `--backup`, it surveys the target as `check` does. It refuses if a backup of the volume has lost its record, and no readable record follows it or sets it aside.

## Cost

Such a restore lists all objects under `sent/`. With `--backup` it reads only that chain, as before.

## Test

`a_restore_does_not_pass_over_the_newest_backup_whose_record_is_missing`, `no_backup_is_chosen_beside_a_lost_one_that_may_have_writes_of_its_own`
