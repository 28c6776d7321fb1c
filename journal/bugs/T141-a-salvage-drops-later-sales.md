# T141: A salvage around a ruined frame can lack every later sale

Status: fixed
Found by: an independent test of the fixes.

## How it showed

With the frame of a snapshot, a switch or a growth ruined, the image lacked 40 of 40 later sales, and the warning said that it
had them. That of a disk which had never been filled replaced a good backup with zeros.

## Cause

Versions are numbered by counting, so a lost branch shifts all later numbers, and the salvage skipped what it could not replay.
Its tests had one version, and no growth.

## Fix

The later commits show what the frame must have held (`start/patching.rs`). It made as many versions as they name too early.
The volume is the version that lone or mirrored writes go to, and it is as long as they reach.
A lost visit of the sweep could make all later ones of its blocks unfit too. Those now replace what they overlap.
An independent test then found zeros for an earlier cut's sales: the frame had cleared their marks, from which a later
resync took its unknown blocks. So a salvage believes no such set (`a_salvage_has_the_sales_of_an_earlier_cut`).

A disk counts as never filled if its last readable note says so, and no later commit writes or replaces its volume.
Going by the notes before the ruined frame was tried first: that frame may be the one that called it filled.

## Tests

`a_salvage_has_every_write_after_the_ruined_frame` in the store. With real processes,
`a_salvage_has_the_sales_after_a_ruined_snapshot_or_switch` and `a_disk_that_was_never_filled_gives_no_salvage`.

## Cost

Such an export needs a new name. It still lacks what the frame itself did, which may be an import, a merge, a promotion or a growth.
