# Q203: A store that lacks one file aborts the daemon

Status: fixed
Found by: an independent tester, on 829a8b69.

## How it showed

`fsck` had moved `log`, `map` or `more-blocks` away. `attach` then aborted the running daemon, and each start and `export --salvage` aborted too.

## Cause

At the first missing file, the superblocks were read to see whether an older format explains it. The third of those is in a file that had not been opened yet.

## Fix

All files that exist are opened first. A store that lacks one is refused with the reason. A reader does without `more-blocks`, and without `map`, which has a twin.

## Test

`a_store_that_lacks_a_file_is_refused_with_the_reason_and_salvaged_if_it_can_do_without`.

## Cost

None.
