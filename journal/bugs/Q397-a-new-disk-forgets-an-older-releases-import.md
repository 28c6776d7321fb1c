# Q397: `prune` removes the last backup before an import by 0.3.0, once the importer's disk is replaced

Status: fixed
Found by: an independent tester.

## How it showed

A node of 0.3.0 imported, and the copy was released. That node was upgraded, got a new disk, and sent the next backup. A prune removed the last one before the import.

## Cause

Only the other node's note of Q371 still told of the import, and that never left its disk.

## Fix

Each node sends that note at a meeting, and the other keeps it unless it knows of a later import (`versions/importing.rs`).

## Cost

One optional field in the meeting, which earlier releases pass over.

## Test

`the_last_backup_before_an_import_of_the_last_release_outlasts_the_importers_disk`, in `make test-rolling`
