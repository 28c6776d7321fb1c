# N313: A disk that dies under a read of the map passes for hung

Status: fixed
Found by: the simulations, on the [paged store](../paged-store.md). No release has it.

## How it shows

A read, or a write of part of a block, waits for seconds instead of going to the peer. Writes behind it may then be refused as overtaken.

## Cause and fix

The store asks for a page again and again, since read errors may pass, and nothing else touched the disk. The first such error now demands a commit, which a dead disk fails at once.

## Test

`a_disk_that_dies_under_a_cold_map_holds_no_read_up`.
