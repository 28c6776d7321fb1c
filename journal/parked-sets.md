# Keeping the copies' maps out of memory

## The problem

Each copy keeps the set of blocks that its side wrote: 35 MiB at 18 million, and up to 128. A pair may have 64 copies, and the paged store would write them all with every dump.

## The options

These were weighed by reasoning. Only the last was built, and only in the paged store.

| | Why not, or why |
|---|---|
| Store the set as the blocks of a hidden version | It would work in any store. But no version is empty, and the scrub and the repairs would ask the peer for those blocks |
| Load a whole set when it is asked for | A listing of 64 copies would have them all in memory again |
| **A cell at a time, each for a range of blocks** | Chosen. Two cells stay in memory, however many copies there are. Each is parked by a change of its own, so a crash leaves a set that is partly parked, and whole |

Only a whole copy is parked, and never unparked. It never again lacks a block that its side wrote. So those who ask which of these it lacks get the right answer from an empty set, and only three callers need the map: block status, the survey for a peer, and shrinking.

A cell has parity, and the map's scrub reads and mends it. Worse damage fails the store when that part is needed, as for a page. A set of under 16,384 blocks stays in memory. No cell is taken that the sweep may need.

## The check

The store's tests park dense and sparse sets, lose power at each step, and flip a bit in each block. Memory was not measured in a daemon.
A store that showed no parked marks at all passed 300 random schedules, so `an_old_copys_map_is_shown_is_sent_to_a_new_disk_and_keeps_its_blocks_on_a_full_one` was written for the three callers. It fails on such a store.
