# T103: A restored node that is stopped exports its old snapshots

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

After a `cp` of the whole directory, a snapshot that had long been released was exported with exit 0.

## Cause

T71's fix asked whether the disk was behind, and not whether its files were copies.

## Why the checks missed it

They changed only the data disk.

## Fix

It asks both.

## Test

`a_stopped_node_whose_files_are_copies_gives_no_snapshot_as_a_backup` failed before.

## Cost

Such an export needs `--salvage`.
