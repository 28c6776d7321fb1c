# U113: A `chmod` just before both nodes stop raises a false alarm of lost writes

Status: fixed
Found by: a run of `make test`, before the release.

## How it showed

`touched_files_are_no_backup_if_both_nodes_are_stopped_at_once` failed about once in 40 runs. At the next start one node passed for restored, and both reported an unknown amount of its writes as lost.

## Cause

A running node renews the seal when something has touched a file later than the seal, and records that. It looked at the six main files, while a start also looks at the twins.
So the alarm came when the clock ticked between `chmod`'s last main file and a twin. The first guess, a late write for the base, was wrong.

## Fix

One function lists the files for both.

## Test

`whichever_file_is_touched_last_before_a_stop_is_no_backup`, which failed before.
