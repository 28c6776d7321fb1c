# T88: After a cut, `--since` takes the snapshot that was not backed up

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

The seller took `tue` and died. The standby took over, and backed up a `tue` of its own. That file was moved away. The next
night's changes counted from the first, exited 0, and restored a wrong image.

## Cause

The fix of T52 took an unfit snapshot for one that was never exported. The fix of T59 made that false.

## Why the checks missed it

Each fix was tested with its base at hand.

## Fix

A name that both sides used is taken after `--since` only if its backup is at hand, and so is checked.

## Test

`a_name_that_both_sides_used_needs_its_backup_at_hand_to_say_which_is_meant` failed before.

## Cost

A job that moves its files away needs `NAME~NODE` after such a night, as with 0.2.0.
