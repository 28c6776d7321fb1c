# T141: A salvage around a ruined frame can lack every later sale

Status: open in part
Found by: an independent test of the fixes.

## How it showed

With the frame of a snapshot, a switch or a growth ruined, the image lacked 40 of 40 later sales, and the warning said that it
had them. That of a disk which had never been filled replaced a good backup with zeros.

## Cause

Versions are numbered by counting, so a lost branch shifts all later numbers, and `patch` skips what it cannot replay.

## Fix

The warning is true now, and such an image replaces no file. Refusing an unfilled disk was tried: the ruined frame may be the one
that called it filled, so sound salvages failed too. Inferring the lost record has not been tried.
K20's salvage stays, since without it all those sales are out of reach.

## Test

`the_lone_writes_after_a_ruined_commit_can_be_salvaged`. `core/a-salvage-drops-every-later-sale.py` is expected to fail.

## Cost

Such an export needs a new name.
