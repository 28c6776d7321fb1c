# Wake-ups: when a node polls

**Problem.** [Polling](lone-write.md) helped only a client that writes without a break. A depot's service never polled, since it has real-time priority. And pgbench did 0.69 of nbdkit's rate.

Figures are the median (worst) of three alternating runs of [`turns.py`](../experiments/hops), on an idle 32-core AMD EPYC virtual machine with both nodes on one disk.

## A service

A real-time thread that polls starves the kernel's workers and the client on its core. So it now becomes an ordinary thread for as long as it gives way. It still sends no write through a ring, so that it never depends on an ordinary worker.
In the benchmark's case `service`, a lone write then takes 524 (626) µs, against 473 (554) without that priority. No figure was kept from before the change.

## A database's commits

nbdkit's log shows what pgbench asks for: one write in flight, a flush, and about 0.7 ms of thought. With one client, most writes have 24 KiB. With 16, over half are too large to be carried. The loop looked for only 200 µs, so each write found every thread of both nodes asleep.

| `TVX` | 24 KiB, with breaks of 0.7 ms | p50, µs | Cores of both |
|---|---|---|---|
| | Before | 766 (995) | 1.4 (1.7) |
| `i1000` | The loop looks for 1 ms | 635 (725) | 5.3 (5.4) |
| `i1000,v3000` | **And the disks' threads for 3 ms, not 1** | 545 (610) | 5.5 (5.6) |

That is kept for machines with eight cores or more, since a sale's wait is what the product is for. Those variants looked for 3 ms during a request, and the product looks for 1 ms, so that a slow disk is not polled for.
**The price is up to three cores a node from about 500 writes a second.** They are given up to any busy process, and `busy_poll = "200us"` gives the old look.

I had hoped for 0.85 of nbdkit's rate from that. pgbench does 0.73 (0.70) with one client and 0.75 (0.74) with 16, in runs that did not alternate with the old look. Why it gains so much less than the write does was not traced.

Pairs that poll on the same eight cores give way to each other quickly, so none stops. `many` times that, in memory and at 1,000 writes a second each. Beside busy processes, both looks took the same CPU time.

| Pairs | 200 µs: p50, µs | Cores | 1 ms: p50, µs | Cores |
|---|---|---|---|---|
| 3 | 671 (698) | 3.3 (3.3) | 635 (664) | 6.0 (6.4) |
| 8 | 1,154 (1,360) | 6.1 (6.5) | 1,302 (1,352) | 6.3 (6.5) |

## A quiet pair

At 50 writes a second, every cache is cold. A write then takes over 1 ms, and costs the pair about 2 ms of CPU time, its idle work included. These are four runs.

| `TVX` | | p50, µs | CPU µs a write |
|---|---|---|---|
| | The loop sleeps through the first of a commit and its save, and through a save that nobody waits for | 1,277 (1,520) | 1,980 (2,568) |
| `n1` | **It wakes for each** | 1,258 (1,531) | 1,982 (2,245) |
| `p1` | It polls, as with `busy_poll` set. One run, in which the others took 1,054 and 1,075, and 1,658 and 1,555 | 1,118 | 3,037 |

The first spares two turns a node, and was in the product for a while (76e4fc07 and 589c0110). It showed no gain, and was taken out. A node does not poll while its requests are 3 ms or more apart.

## Under load

A node did not poll with four writes or more in flight, since a crowd shares its wake-ups. But each batch still passes twelve hand-overs in a row.
It now polls under any load while the machine has cores to spare, by the kernel's count of running threads: four to begin, and one to go on. Slow yields alone do not show that, since threads that all poll give way to each other quickly.

These are the median (worst) of three runs of 1.5 s of [`sockets.py`](../experiments/hops), on the same kind of machine, with a fresh volume. The first figures are from one disk.

| `TVX` | | 15,000/s: p50, µs | p99 | Cores of both | 4 x 32, thousands | With b in memory | 1 MiB, b in memory, MiB/s |
|---|---|---|---|---|---|---|---|
| `p0,Y0` | Before | 3,023 (3,103) | 4,983 (5,448) | 3.0 | 36 (34) | 51 (50) | 616 (555) |
| `Y0` | The loop and the disks' threads poll | 2,454 (2,525) | 4,800 (5,574) | 6.3 | 44 (41) | 63 (62) | 601 (559) |
| | **And the courier** | 2,242 (2,412) | 4,690 (5,498) | 6.2 | 49 (45) | 67 (63) | 621 (546) |
| `C200` | That, with the courier from 25 MB/s on | 2,383 (2,493) | 4,371 (5,826) | 8.3 | 45 (44) | 65 (60) | 623 (587) |
| `U384,b256` | That, with longer sends and reads instead | 2,541 (2,678) | 4,849 (20,916) | 6.3 | 42 (42) | 65 (62) | 585 (563) |

The courier does not run at 15,000/s, so the difference there between the second and third rows is noise. The p99 gained nothing. With `busy_poll = "0s"` that load had 2,775 and 4,994 µs, at 3.0 cores.
Beside 32 spinning processes the pair took 1.3 cores either way, and its p50 was 8 to 13 ms either way.

A service polls too. At 15,000/s its p50 was 3,774 (6,156) before and 3,280 (10,121) after, and its p99 7,951 (9,981) and 25,968 (68,673). The host took time from one of the latter runs. Those are single turns, and decide nothing.
Its lone write had a p99 of 2 to 11 ms with either policy, and a floor's was under 1. That was not traced.

## What was not built

| | Why not |
|---|---|
| Several connections for the link, or fewer copies in the courier | At 1 MiB the loop is half idle, and longer sends gain nothing. Copies are a quarter of the courier's samples, but it is not the limit |
| A thread for the clients' sockets | By `perf` on another machine, their calls are an eighth of a saturated loop, and a quarter under 4 x 32 reads. Those reach 91,000 (88,000) a second beside fio's 163,000, with the loop full. So that would give 0.75 of fio at most. The rest is flat: a checksum, and several ordered maps for each read |
| No wake-up call while the loop is awake | It would spare about two calls of a lone write's thirty |
