# T44: Four small copies fill a new disk

Status: fixed
Found by: an independent test of the store under load.

## How it showed

A new disk of the same size filled to its last MiB, and its sales failed in a cut. No test had refilled a disk beside several copies and an overwritten volume.

## Cause

Each copy was surveyed against the volume, so old blocks that the copies share were stored once for each. And each was found to fit into the same free space.

## Fix

A copy is claimed only if it fits beside those that are still coming. That alone kept sales going, but left copies on one disk. So a copy is now built on the next newer one, as a snapshot is. A peer that lacks that one, or is of 0.2.0, says that it has found nothing, and the volume serves as before.

## Test

`copies_share_their_blocks_on_a_new_disk_too`.

## Cost

Copies come one after another, newest first. An older one waits if a newer one does not fit. A diverged pair still shares nothing among the copies that it fetches.
