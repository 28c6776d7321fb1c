# U53: A copy of a running store can have unreadable blocks where format 7 had the older data

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: an independent test of format 8, before its release.

## How it shows

`cp -a` took a small running node's ten files in the order of their names, with pauses of up to 50 ms. In three of eight copies, 25 to 77 blocks could not be read, and `export --salvage` said so.
Four copies without the twins were whole. The running node loses nothing.

## Cause

`log-twin` is copied after `log`, and so echoes writes whose data the copy lacks. That is just what a bad stretch of wrong bytes leaves.
[U50](U50-a-restore-beside-later-twins-loses-blocks.md)'s rule catches it only if the superblocks were rewritten twice since `blocks` was copied.

## Why it stays

0.3.0's documents allowed a copy only "with the node stopped or from a snapshot of its disk". Both show one moment, and are whole.

Two runs leave the same ten files, byte for byte. In one, `log` is copied, two writes are answered, and then `log-twin` is copied. In the other, the disk loses the sectors of those two
commits, and the files are rescued to another disk. Both are copies, so that fact does not tell them apart, and nor can any that the store records: whatever lies in `log` is missing in both,
and whatever lies in a later file is there in both. In the second run the older data would be a wrong answer. So those blocks give an error, and `export` names them.

Nothing is lost that 0.3.0 had. Without the four files `*-twin`, the copy is the store that 0.3.0 would have copied, and gives the older data. `export` writes nothing to it, so an operator can have both the list and the data.
As in 0.3.0, a last commit that no memo names counts as torn.

## Tests

`a_copy_that_races_with_writes_is_what_a_bad_stretch_leaves` makes both runs, compares every byte, and reads the copy with and without its twins.
