# U32: A retired key still passes if `INVENTORY.keys` has joined lines, or is UTF-16

Status: fixed
Found by: an independent test of the fleet.

## How it showed

Of two nodes whose keys were in one unreadable line, the second was asked under its retired key. To a file that Windows had saved as UTF-16, the fleet added UTF-8. It could not read
that, so the old key went on passing, and each run failed and added the line again.

## Fix

An unreadable line stops every node whose key is in it. `text::append` writes in the file's own encoding.

## Test

`retired_keys_stay_refused_in_joined_lines_and_in_a_file_that_windows_has_saved` failed before.
