# Resync order: by slot or by block

**Problem.** A block's slot has nothing to do with its number. Sending by slot lets the source read long runs;
sending by block needs no sorting, and leaves neighbours together on the target. Slot order had been chosen by
reasoning alone, so block order was built: [experiments/resync-order](../experiments/resync-order).

Commit cbb4ba4, so before the pacer's later changes; a real pair on one disk of an idle 32-core AMD EPYC virtual machine; median
(worst) of three runs of each. The split is 5 s of 15,000 writes/s, which go on through the resync, and time to level
counts from the meeting. Idle is after 120,000 writes. Fresh is an empty 4 TiB; aged is 1 GiB, filled and
overwritten twice at random. Skewed is Zipf 1.1, on the same pair after uniform.

| Store, traffic | Order | Level, s | Clients' p99, ms | Idle, MiB/s |
|---|---|---|---|---|
| Fresh, uniform | **slot** | 1.01 (1.24) | 3.9 (4.5) | 527 (494) |
| | block | 1.56 (1.64) | 2.6 (3.2) | 373 (368) |
| Fresh, skewed | **slot** | 0.56 (0.73) | 3.8 (4.6) | 481 (319) |
| | block | 0.67 (0.83) | 3.1 (3.2) | 341 (311) |
| Aged, uniform | **slot** | 1.60 (2.13) | 3.1 (3.5) | 342 (320) |
| | block | 1.58 (1.67) | 2.6 (3.3) | 291 (285) |
| Aged, skewed | **slot** | 0.54 (0.56) | 3.1 (4.6) | 279 (249) |
| | block | 0.50 (0.53) | 3.5 (4.0) | 241 (231) |

A whole volume of 512 MiB, written in random order during the split and resynced with no load:

| Order | Resync, MiB/s | The target's sequential reads afterwards, MiB/s |
|---|---|---|
| **slot** | 563 (466) | 614 (550) |
| block | 353 (347) | 2,136 (1,657) |

**Slot order stays, by less than was expected.** Idle, it is 1.4 to 1.6 times as fast on a fresh store and about 1.2
times on an aged one. Under load it levels sooner on a fresh store, and no sooner on an aged one.

**Wrong guess: that block order's random reads would crowd out the clients.** Their median p99 was lower in three
cases of four, though the ranges overlap in all. Where it is lowest the resync is also slower, and the two orders
were not compared at one speed.

**What slot order gives up.** Block order leaves the target 3.5 times as fast to read in sequence, when every
neighbour changed. Slot order copies the source's scatter. Blocks scattered over 4 TiB, the main job, have few
neighbours to gain from.

Not measured: resyncs longer than about 2 s, separate disks, and disks that seek. The patch still looks each block up
twice and sends a short batch after every 256 blocks, so a polished block order might gain a little.
