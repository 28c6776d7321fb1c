# Q482: A burst from idle TCP clients stalls all writes

Status: fixed
Found by: an independent tester of the fix for [Q323](Q323-a-tcp-clients-last-write-is-dropped.md). No release has it.

## How it showed

Beside the peak, 32 TCP clients were idle for 15 s, and each then sent 128 writes. Other writers waited for 1.4 to 2.5 s. With 400 clients the pair split.

## Cause

Each of those writes searched all that had been written since its client was last seen: up to 262,144 writes, in 0.45 ms.

## Fix

While a node keeps more than its usual 4,096 writes, each lot of so many gets a sorted summary of its blocks. A search looks only into the lots that overlap. Its answers are the same.

A budget for long searches was weighed, but would have dropped some last writes again. A tree of all the writes would cost each write two visits, and stall when many are forgotten at once.

The tester's script then gave waits of 0.02 s with 32 clients, and 0.25 s and no split with 400. That was one run, on a shared machine.

## Test

`a_long_search_passes_over_most_lots_and_finds_what_a_plain_one_does`.

## Cost

Up to 2 MiB, and a sort for each lot, while a writable TCP connection is idle.
