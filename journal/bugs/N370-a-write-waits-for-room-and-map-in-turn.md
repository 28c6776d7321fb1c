# N370: A large write waits for room and for the map in turn, for ever

Status: fixed
Found by: the simulator, seed 8000830002027.

## How it shows

A write of 5 MiB over a snapshot is never answered. The store reserves and punches the same slots five times a second.

## Cause

The store forgot a wish for room once it had met it. The write then waited for a page of the map, the slots went back as surplus, and the seed's cache, of no pages, lost the page while they were reserved again.

## Fix

The wish stands while the map is being read.

## Test

`a_large_write_keeps_its_room_while_it_waits_for_the_map`.
