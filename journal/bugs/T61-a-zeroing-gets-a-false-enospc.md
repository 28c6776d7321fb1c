# T61: A zeroing is refused the room of a snapshot or a trim

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: an independent test of the clients.

## How it showed

A long `NO_HOLE` zeroing got ENOSPC where the same range of data was taken.

## Cause

The check at its start counted only room that was free already.

## Why the checks missed it

The only test had neither snapshots nor trims.

## Fix

It also counts what snapshots hold, and what trims have yet to give back.

## Test

`zeros_without_a_hole_get_the_room_of_a_trim_and_of_a_snapshot`.

## Cost

That is an upper bound, so a zeroing can now fail halfway, as data would.

## What is left

Beside a copy or a replica, a trim's room counts only once the sweep has freed it.
