# N460: `diff --files` omits a removal that the other side cannot witness

Status: fixed
Found by: the promise check.

## How it showed

A file that one side removed was not listed if the other side had removed or replaced it. The output could say that a side had changed no file.

## Cause

A removal is found as a name that only the other tree has. The common version is gone, and ext4 wipes a removed name, so nothing holds that one any more.

## Fix

A directory that a side changed is listed as `unnamed` whenever the other side's cannot vouch for its old names: that has changed too, is gone, or is out of reach. The output says what this can hide.
Keeping the common version would give the names, but would make each lone overwrite take room for as long as a cut lasts.

## Tests

`a_removal_whose_name_neither_side_has_kept_is_shown_by_its_directory`, with real processes.
