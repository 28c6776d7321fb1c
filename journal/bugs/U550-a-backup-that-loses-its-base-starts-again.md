# U550: A backup sends everything again if the last one's snapshot is released midway

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md#a-second-check-with-a-real-store), before any release had it.

## How it showed

The run failed, and the next sent all that had arrived once more: 261 MiB for 160.

## Cause

A resumed backup finds its packs by their contents. With the base's snapshot, it sent every block that had been written. Without it, it compared
hashes, and so left out those that were written again as they were. One such block shifted every later pack.

## Fix

Both ways compare hashes, in one piece of code, and differ only in where the base's come from. The run changes over by itself.

## Test

`a_backup_whose_base_loses_its_snapshot_midway` and `a_run_whose_base_is_released_under_it`, which failed before, and `a_layer_is_the_same_with_or_without`.
