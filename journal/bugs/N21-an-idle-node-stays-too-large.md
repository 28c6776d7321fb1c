# N21: An idle node sometimes stays above 32 MiB

Status: fixed
Found by: the test suite, after the other fixes.

## How it showed

`a_node_is_small_again_after_a_heavy_load_a_restart_and_a_resync` failed in about one run of eight, with 35 MiB.

## Cause

Huge pages leave a node with 4 to 10 MiB that the allocator has never touched, and so never gives back. How much is a matter of chance. fd06d48 had room for that. The fixes added 1 MiB of code, and about 3 MiB that stay after a resync; what holds those was not found.
They do not add up. Over 16 cuts and resyncs of 30,000 blocks each, the source's anonymous memory at rest went from 8.9 MiB to 10.8 after the first, and 11.9 after the last, and it grew by 0.2 MiB over the last eight. The target's went from 8.9 to 11.3.
Four readings of the source were about 7 MiB higher, and later ones were not. A leak of under about 30 KiB for each resync would not have shown.

## Fix

A node gets huge pages only once it stores 4 GiB, and no longer from 256 MiB. Beyond that its map alone is too large for 32 MiB.

## Tests

The same test, with its load and its limit unchanged. It no longer covers a node that has had huge pages.

## Cost

A node that stores between 256 MiB and 4 GiB looks up its map with small pages. That was not measured, and came after the figures in `docs/benchmark.md`.
