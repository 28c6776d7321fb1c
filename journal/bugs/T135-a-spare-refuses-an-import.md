# T135: A released snapshot's room is refused to an import

Status: fixed
Found by: an independent test of [T67](T67-the-only-sound-block-is-dropped.md)'s second fix, which caused it. No release has it.

## How it showed

The peer was dead, and an operator released a snapshot to restore a backup. `import` still found no room, with nothing left to release.

## Cause

The snapshot stayed as a spare. Writes and fetches drop those, but an import only counted the free bytes.

## Fix

An import that lacks room drops the spares, and waits for the sweep to free them.

## Test

`an_import_gets_the_room_of_a_snapshot_that_was_released_in_a_cut`.

## Cost

None. `status` still counts a spare's room as used.
