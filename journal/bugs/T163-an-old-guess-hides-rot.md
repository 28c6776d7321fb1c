# T163: A slot that was read long ago passes for freshly read

Status: fixed
Found by: [T162](T162-empty-loses-a-snapshots-block.md)'s test, which still failed with that fix.

## How it showed

The peer read a rotten block without finding the rot, and the sound instance was dropped.

## Cause

With a page of the map, the store reads the slot that this probably names. It kept up to 256 of those guesses for any length of time, and answered the next read from them. The data is right, so no check of answers could see it.

## Fix

A guess is kept for a second.

## Test

T162's test fails without this fix too.

## Cost

None.
