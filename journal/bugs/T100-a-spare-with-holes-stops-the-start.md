# T100: A released snapshot with many holes stops the start

Status: fixed
Found by: an independent test of [T67](T67-the-only-sound-block-is-dropped.md)'s fix, which caused it. No release has it.

## How it showed

A snapshot with 20 MiB of holes was released during a resync. Each later start said that the store's files lacked data, and advised an empty directory.

## Cause

A spare's record of its holes was cleared, so that they would raise no alarm. The holes stayed in the map, and a start takes over 4,096 wrong blocks that are on no record for an unfinished copy of the files. No simulated volume with damage was that large.

## Fix

The holes themselves are taken out of a spare, a slice in each turn, and their record ends with them. Teaching the start about spares would not have helped one by 0.2.0.

## Test

`a_released_snapshot_with_many_holes_does_not_stop_the_start`.

## Cost

None.
