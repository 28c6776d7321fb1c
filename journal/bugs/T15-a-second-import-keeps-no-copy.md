# T15: A second import keeps no copy of the first

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Two backups through one pipe, or under one name, left no copy of the first.

## Cause

They passed for two passes over one source. The test expected that of a changed file.

## Fix

Only a pass over a source that was in use is dropped. A changed file now costs a copy.

## Tests

`another_backup_under_the_same_name_is_no_second_pass`. `a_repeated_import` now expects that copy.
