# Q47: A copy stays zeros at head office, or is never sent

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

A copy was sent while a block was unreadable, and never again after its repair. Another had a damaged base, and failed at each try, with `--full` too, while it kept `prune --drop` from working.

## Cause

Any record of a copy counted as sent, and `--full` kept a copy's plan.

## Fix

A copy is sent again if this node has fewer unreadable blocks than each record of it, or has it whole where they were partial. `--full` gives up a copy's earlier plan, and a plan whose copy was sent under a later name is dead.

## Cost

Both backups of such a copy stay until `--drop`. Health still has no alarm for a copy that stays unsent: the error is in `status` and the unit's log.

## Test

`a_copy_is_sent_again_once_it_is_more_whole`, and `a_full_backup_frees_a_copy_from_its_damaged_base`.
