# Q50: The recipe crashes on two months of backups, and two smaller faults

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

`restore.sh` died of SIGSEGV on 5,760 layers. One damaged piece of `twinvol.toml` made `check` say that no backup could be restored. `backup set` with only a new secret kept the old one.

## Cause

The recipe called itself for each layer. `check` had one kind of fault. The key's id and secret were taken only together.

## Fix

The recipe uses a loop. `check` tells a volume from its files, and a prune goes on if the newest backup's files are whole. Each part of the key is taken by itself.

## Cost

None. The recipe took 50 minutes for a year of 35,040 layers, nearly all empty, on a busy machine.

## Test

`the_recipe_needs_no_more_stack_for_a_long_chain`, `damaged_settings_condemn_no_volume`, and `set_takes_a_new_secret_by_itself`.
