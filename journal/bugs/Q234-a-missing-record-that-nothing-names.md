# Q234: A missing record that no prune has seen, and no other names, passes `check`

Status: open
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

A released copy's record went missing before any prune had run. `check` and `prune` exited 0, and its data would have gone after three days.

## Cause

`check` writes nothing, and a sender that is killed just before its record leaves the same objects.

## Fix

In part: such a copy now keeps its data until `--drop`, so putting the record back restores it. `check` tells of it, but exits 0, since it would otherwise fail after an ordinary kill.

## Cost

A copy that was given up just before its record keeps its room, and its base.

## Test

`a_copy_that_is_given_up_with_all_of_its_data_stays`. `a_missing_record_that_nothing_names` is expected to fail.
