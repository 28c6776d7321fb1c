# The processor's share of a write

**Problem.** At 49 writes a second, a write cost its pair over 1 ms of CPU time, where the storm allows 0.4 and a bare mirror takes 0.12. An idle node took 0.26% of a core, for 0.1.
At the peak the leader's loop was full. And a service had a long tail.

Two kinds of 32-core virtual machine were used. *Idle* is an AMD EPYC with nothing else on it: the median (worst) of three runs, with the builds side by side or in turns.
*Busy* is an Intel Xeon with a load of 25 to 85, and one run each. *Before* is 8fc41983, *plain* 909600ca, and *tuned* f7652cf8 from `make tuned`.
The last two also have other changes of that day, such as one to the memo's stamp, which shorten a write on a real disk. The programs are in [experiments/processor](../experiments/processor).

| Idle machine | Target | Before | Plain | Tuned |
|---|---|---|---|---|
| 49 writes/s on tmpfs, 12 pairs: CPU µs of both nodes for a write | 400 | 1,405 (1,588) | 1,345 (1,567) | **1,044 (1,247)** |
| Its wake-ups | | 18.9 (19.3) | 17.8 (18.0) | 18.0 (18.1) |
| An idle node in its first 12 s, % of a core | 0.1 | 0.26 (0.28) | 0.26 (0.28) | **0.18 (0.19)** |
| 15,000/s on one disk without polling: cores of both | 1.5 | 2.58 (2.63) | 2.54 (2.61) | **2.36 (2.45)** |
| 4 x 32 for 1.5 s, b in memory: thousands a second | | 68 (62) | 71 (69) | 76 (71) |
| In floors, which themselves differed by a third | 0.7 | 0.54 (0.45) | 0.59 (0.55) | **0.64 (0.63)** |
| Four times the database's load, b in memory: p99, s | 0.01 | | | **2.7 (5.5)** |

**Every target is missed.** [The end](#what-stands-in-the-way) says why.

## Where a quiet write's time goes

A write has ten turns of the two loops, and four of their threads for the disk and the memo. On the busy machine:

| | For each write | µs each |
|---|---|---|
| A node's first turn, after 20 ms of sleep | 2 | 150 to 350 |
| Later turns, with their calls and wake-ups | 8 | 35 to 80 |
| Turns for a heartbeat, also after a sleep | 0.55 | 125 to 150 |
| A turn because the client has read its reply | 1.1 | 16 |
| The threads of the disk, the memo and the stamp | 5 to 7 wake-ups | 280 in all |

Over half was the program's own code, in some 700 functions, of which none had 3%. `cold.c` shows why that is dear. After 20 ms of sleep, a line of code costs 18 ns if it follows the last,
90 ns if it lies elsewhere, and 120 to 150 ns on a page of its own. Huge pages give back only that last part. So a cold turn's time is the number of *places* that it visits, and only the compiler can reduce that everywhere.

## A build that is laid out by a profile

`scripts/build-tuned` builds a program that counts its branches, runs a pair through a depot's loads, and builds again. Each row is beside the one that it is compared with, on the busy machine.

| | A quiet write, µs | Idle, µs a second | |
|---|---|---|---|
| **The profile** | 961 to 661 | 2,413 to 1,735 | Kept. Saturated, the leader's loop took 9.4 µs a write, and then 7.0 |
| **Direct calls,** where Rust calls another unit's function through a table | 664 to 629 | 1,670 to 1,540 | Kept |
| Cold parts of functions moved out, and another order of blocks | 661 to 645 | 1,735 to 1,711 | Within the noise |
| The whole program optimised as one unit | | | Given up after 13 minutes of linking |
| A pair's threads all on one core | 629 to 614 | 1,540 to 1,449 | A probe. So it is not the moving between cores |
| The same addresses in every process | 629 to 608 | 1,540 to 1,439 | A probe |

A profile in the repository would spare the first build. But its names depend on the compiler, the version and each dependency's features, and when one changes, it stops matching without a word.
**The price is three builds for one, a minute of training, and a package that is not the same bytes twice.** The tests run the untuned program, but for `make test-installed`.

## Fewer turns

| Change | By itself |
|---|---|
| **Pings get rarer on a sound link** ([U340](bugs/U340-a-slow-disk-takes-the-processors.md)) | By the rule, a wait of 340 ms has 11 pings where it had 85. A link's first lost packet shows 4 ms later |
| **A heartbeat follows a write,** if it is half due | Cold turns for each write: 2.55 to 2.06. Some of them become warm ones |
| **No event for room in a socket that was not full** | One turn less for each write |
| **An idle node's tidy** makes no status, and after 8 s gives memory back only every 8 s | It took about 0.5 ms a second. The gain was not measured: the runs above end too soon |

Together those took 3% off a quiet write on the idle machine. I had expected 15%.

I first sent the heartbeat *with* a write. In the simulator that costs a crossing of the link, since each message draws its own delay, and on a real link it puts cold code in front of the write.
Each version moved the simulator's seeds, and [five tests](changed-tests/0.4.0-heartbeats.md) turned out to have passed by luck.

## Beside a fetch

A write in a divergence waited 20 ms for the link, which had no delay. The peer's loop was full and took 256 KiB a turn, so megabytes of resync stood in its socket, and writes stood behind them.
The courier now reads 8 MiB of resync ahead, and hands writes and confirmations on first. On the busy machine and tmpfs, the link's part of the slowest 1% went from 20.4 to 3.4 ms. That build had the other changes here too.

Each turn of a divergence also sorted all the writes in doubt, and each read searched all those in flight, one by one. They had 3.6 and up to 3.2% of the loop's samples, and now under 1% each.

## A service

I took its tail for a fault of polling at real-time priority. But a trace of the scheduler showed next to no waits, the tail was there without polling, and it went away with b in memory. It was [the disk's scheduler](bugs/U341-a-service-goes-first-at-the-disk.md).

| Idle machine, one disk, turns of 1.5 s; µs | One in flight: p50 | p99 | 15,000/s: p50 | p99 |
|---|---|---|---|---|
| A service, before | 1,157 (1,205) | 7,354 (8,932) | 2,775 (2,924) | 6,649 (7,748) |
| **A service, tuned** | 804 (858) | 1,838 (1,882) | 1,810 (1,862) | 5,304 (5,664) |
| It does not poll | 1,240 (1,301) | 2,047 (2,214) | 2,661 (2,683) | 5,776 (5,847) |
| No service | 745 (773) | 1,787 (1,808) | 1,773 (1,780) | 6,127 (6,863) |
| A service beside a spinning process on each core | 1,168 (1,329) | 7,002 (7,763) | 8,668 (8,771) | 64,642 (77,207) |
| It does not poll | 1,126 (1,373) | 6,541 (9,241) | 9,264 (19,287) | 58,091 (85,002) |
| No service, beside those | 1,343 (1,531) | 8,416 (8,576) | 11,223 (15,946) | 33,446 (39,389) |
| It does not poll | 1,368 (1,606) | 7,948 (8,034) | 13,417 (14,612) | 34,275 (35,118) |

So beside busy neighbours, polling costs nothing that these runs can show. A node now never begins while threads wait for a core.
But there, at 15,000/s, a service's p99 is twice an ordinary node's, polling or not. Only node a has the priority, and shares its cores with b and the client. That was not traced.

## Memory

| MiB, in the quick profile, as in `footprint.rs` | Fresh | After the load |
|---|---|---|
| **The start's code is unmapped,** once. It was locked with the rest | 26.0 to 23.9 | 34.4 to 31.8 |
| **No huge pages for reading the command line.** Three stayed, with 4.5 MiB of zeros | 24.8 to 22.1 | 33.6 to 31.2 |

Runs of one build differ by 2 MiB, so that test's margin is still only 1 to 3. The kernel maps 64 KiB of code around each page that is used, which is why a node has so much of it.
To unmap all code in each rest would halve the figure. But a node would then need its boot disk for the next sale, so it does not. One huge page is still taken before `main`.

## What stands in the way

- **A quiet write.** In the tuned build half of its time is the kernel's, which alone is about the target. That is 18 wake-ups, five messages and some 90 system calls, of which the two memos make 40.
  It follows from two syncs on each node, each made by a thread that may hang. The bare mirror syncs in its only thread.
- **An idle node.** Ten heartbeats a second cost [a bare process](cheap-nodes.md#cpu-and-threads-on-the-second-design) 0.05 to 0.12%. Fewer would shorten the cut that a pair rides out.
- **15,000/s.** The threads beside the loops take 1.3 cores by themselves.
- **A divergence at the database's peak** fills both loops. A quarter of that is each byte: the client's socket 16%, and the checksum 8 to 11%, of blocks that are in another core's cache.
  The store's records of each block have 11%, and nothing else over 7%. Moving the first two to other threads would give a third more at most, and was not built.
- **Four times the database's load.** Both loops show 99%, the couriers 50 to 95%, and the load itself 65 to 90%. The loops' figure includes polling, so it does not rule the disk out.
