# N62: `empty` gives up a volume for one that nearly fits

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node with a disk of 66 MiB was emptied for a volume of 45 MiB. The refill stopped at 40 MiB for good, and in a cut the node served nothing.

## Cause

The check counted all free space, but the files grow only in steps of 8 MiB, and the checkpoints take a share.

## Fix

`Store::could_hold` counts only whole steps of 98% of the free space, and adds 1% and half a step to what is needed.

## Tests

`full_disk::a_volume_is_emptied_only_if_the_other_then_fits` fails without the fix. The original case passes.

## Cost

`empty` is refused for some volumes that would just have fitted.
