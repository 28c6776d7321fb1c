# U53: A copy of a running store can have unreadable blocks where format 7 had the older data

Status: open
Found by: an independent test of format 8, before its release.

## How it shows

`cp -a` took a small running node's ten files in the order of their names, with pauses of up to 50 ms. In three of eight copies, 25 to 77 blocks could not be read, and `export --salvage` said so.
Four copies without the twins were whole. The running node loses nothing.

## Cause

`log-twin` is copied after `log`, and so echoes writes whose data the copy lacks. That is just what a bad stretch of wrong bytes leaves.
[U50](U50-a-restore-beside-later-twins-loses-blocks.md)'s rule catches it only if the superblocks were rewritten twice since `blocks` was copied.

## What would fix it

A start of files that are known to be copies could pass over echoes whose commits read wrongly. But a copy that was rescued from a damaged disk needs those very echoes, and would then give older data. That was not decided.
Until then, leave the twins out of a copy of a running node.

## Tests

`a_copy_is_whole_although_writes_came_between_the_log_and_its_twin` is expected to fail.
