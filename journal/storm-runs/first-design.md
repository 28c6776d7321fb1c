# The storm on the first design

## Figures, on one machine

The figures at 6ca9b05, bbf5dd4, ffa8c54 and b82a654 are of the first design, from before the rebuild, whose last commit was 3511fa8. A history then had at most 32 generations, and a diverged pair fetched nothing.

One run at 6ca9b05, on an otherwise idle 32-core virtual machine with one virtual disk. **That disk manages about
63,000 writes a second, and this load needs 60,000**, since 310 pairs have little to batch. So it is saturated
before the first cut. On tmpfs (20 flaps, one run), p99 was 0.8 ms before and 2.9 ms in resyncs, which misses the
target on the whole and on 220 of 272 pairs. [journal/storm.md](../storm.md) has earlier runs.

**A later run, at bbf5dd4, was worse**, with compilers and simulators at work beside it: p99 in resyncs was 3.15 times that before (4.86 on the worst pair,
and all 272 missed), and two pairs had a write that waited over 1.5 s, the longer 1.53 s. It lost nothing, and was level in 13 s. The tables are of the first.

![Latency, pairs, memory and CPU through the storm](first-design.svg)

| What happened                            |          |
| ---------------------------------------- | -------- |
| Pairs checked                            | 310      |
| - with two writers                       | 29       |
| - diverged, and resolved                 | 28       |
| Splits                                   | 9539     |
| Meetings interrupted                     | 971      |
| Resyncs                                  | 9839     |
| - interrupted                            | 3557     |
| - blocks to send                         | 3337003  |
| - mean duration                          | 2.38 s   |
| Kills                                    | 156      |
| - in the middle of a resync              | 156      |
| - longest from a kill to the next answer | 1.12 s   |
| Reads checked under load                 | 579524   |
| Disk space of all nodes                  | 17.2 GiB |
| Latest cut or heal                       | 42.0 ms  |

| Writes                     | count    | p50     | p99      | max      | median pair's p99 | worst pair's p99   |
| -------------------------- | -------- | ------- | -------- | -------- | ----------------- | ------------------ |
| before the storm           | 912184   | 44.5 ms | 134.2 ms | 299.1 ms | 120.5 ms          | 185.8 ms, pair 266 |
| in the pair's own resyncs  | 1729615  | 60.2 ms | 216.2 ms | 745.2 ms | 207.0 ms          | 348.2 ms, pair 287 |
| within 2 s of a heal       | 793266   | 61.6 ms | 280.4 ms | 782.5 ms | 257.1 ms          | 514.2 ms, pair 246 |
| all, with the cuts' stalls | 11003248 | 28.8 ms | 624.9 ms | 1.22 s   | 611.5 ms          | 727.2 ms, pair 25  |

| Idle node: median (most) | memory              | of a core     | threads |
| ------------------------ | ------------------- | ------------- | ------- |
| new, connected           | 14.8 MiB (17.1 MiB) | 0.13% (0.18%) | 4 (4)   |
| new, peer unreachable    | 14.9 MiB (17.3 MiB) | 0.14% (0.18%) | 4 (4)   |
| after the storm          | 15.7 MiB (19.6 MiB) | 0.13% (0.20%) | 4 (4)   |

| Median (most)    | machine's CPU | at its peak | machine's memory        | node's CPU   | node's memory       |
| ---------------- | ------------- | ----------- | ----------------------- | ------------ | ------------------- |
| before the storm | 44% (44%)     | 48% (48%)   | 5812.0 MiB (5812.0 MiB) | 1.8% (13.4%) | 16.0 MiB (19.9 MiB) |
| in the storm     | 27% (27%)     | 45% (45%)   | 6703.0 MiB (6703.0 MiB) | 1.0% (26.8%) | 17.5 MiB (33.5 MiB) |

| Target                                                 | The whole     | The worst                                |
| ------------------------------------------------------ | ------------- | ---------------------------------------- |
| No acknowledged write is lost                          | met: 0        | met: 0                                   |
| No read is wrong                                       | met: 0        | met: 0                                   |
| No request fails, and no node crashes                  | met: 0        | met: 0                                   |
| No one-writer pair diverges                            | met: 0        | met: 0                                   |
| No pair needs a full copy                              | met: 0        | met: 0                                   |
| Every pair where both wrote is held                    | met: 0        | met: 0                                   |
| Every pair ends level                                  | met: 0        | met: 0                                   |
| No pair that was not cut splits                        | met: 0        | met: 0                                   |
| p99 in resyncs is at most 2x that before               | met: 1.61x    | MISSED: 2.59x, pair 287 (16 of 272 miss) |
| No write waits over 1.5 s                              | met: 1.22 s   | met: 1.22 s, pair 86                     |
| Level within 60 s of the last flap                     | met: 20.14 s  | met: 20.14 s, pair 1                     |
| Throughput is within 10% of the rate offered           | met: 0.02%    | met: 2.79%, pair 250                     |
| History is at most 32 generations                      | met: 32       | met: 32, node 298b                       |
| Metadata in the second half is at most 1.25x the first | met: 1.00x    | met: 1.06x, node 0b                      |
| Memory in the second half is at most 1.25x the first   | met: 1.01x    | MISSED: 1.31x, node 238a (4 of 620 miss) |
| An idle node has at most 32 MiB                        | met: 15.8 MiB | met: 19.6 MiB, node 2a                   |
| An idle node uses at most 0.5% of a core               | met: 0.15%    | met: 0.20%, node 44a                     |
| An idle node has at most 6 threads                     | met: 4        | met: 4, node 309b                        |

## Figures, on 400 machines

**The run on 1,000 machines has not been made.** 1,000 were asked for twice and 620 once, and could not be had; 400 could.
So this is 200 pairs, 120 of them cut 40 times, in one run at ffa8c54. Each machine has one core, which also carries its
tunnelled network, and they differ by up to two times. The round trip is about 2 ms.

Nothing was lost or read wrongly. Two targets were missed on the whole, and four more on the worst pair or node:
[journal/storm.md](../storm.md#on-400-machines) says what is known of each.

![The same on 400 machines](first-design-400.svg)

| What happened                            |           |
| ---------------------------------------- | --------- |
| Pairs checked                            | 200       |
| - with two writers                       | 19        |
| - diverged, and resolved                 | 13        |
| Splits                                   | 4034      |
| Meetings interrupted                     | 13        |
| Resyncs                                  | 4067      |
| - interrupted                            | 1811      |
| - blocks to send                         | 55765206  |
| - mean duration                          | 2.28 s    |
| Kills                                    | 64        |
| - in the middle of a resync              | 64        |
| - longest from a kill to the next answer | 417.4 ms  |
| Reads checked under load                 | 10663562  |
| Disk space of all nodes                  | 190.8 GiB |
| Latest cut or heal                       | 55.3 ms   |

| Writes                     | count     | p50    | p99      | max      | median pair's p99 | worst pair's p99   |
| -------------------------- | --------- | ------ | -------- | -------- | ----------------- | ------------------ |
| before the storm           | 16805917  | 1.5 ms | 24.3 ms  | 917.4 ms | 2.8 ms            | 333.4 ms, pair 150 |
| in the pair's own resyncs  | 15131930  | 2.4 ms | 177.9 ms | 1.44 s   | 10.0 ms           | 776.0 ms, pair 72  |
| within 2 s of a heal       | 17868635  | 1.5 ms | 54.0 ms  | 731.3 ms | 39.1 ms           | 414.1 ms, pair 0   |
| all, with the cuts' stalls | 202696318 | 1.3 ms | 388.0 ms | 1.44 s   | 525.5 ms          | 598.4 ms, pair 72  |

| Writes/s of a pair      | pairs | least | median | most | p50 before | p99 before |
| ----------------------- | ----- | ----- | ------ | ---- | ---------- | ---------- |
| cut, offered 1000/s     | 108   | 997   | 1000   | 1003 | 1.4 ms     | 3.2 ms     |
| not cut, offered 1000/s | 72    | 997   | 1000   | 1003 | 1.4 ms     | 3.0 ms     |
| cut, offered 5000/s     | 12    | 4988  | 4999   | 5005 | 2.1 ms     | 28.8 ms    |
| not cut, offered 5000/s | 8     | 4996  | 5001   | 5004 | 2.0 ms     | 28.2 ms    |

| Idle node: median (most) | memory              | of a core     | threads |
| ------------------------ | ------------------- | ------------- | ------- |
| new, connected           | 14.9 MiB (17.4 MiB) | 0.18% (0.31%) | 5 (5)   |
| new, peer unreachable    | 15.1 MiB (17.6 MiB) | 0.23% (0.40%) | 5 (5)   |
| after the storm          | 22.6 MiB (57.5 MiB) | 0.34% (0.56%) | 5 (6)   |

| Median (most)    | machine's CPU | at its peak | machine's memory      | node's CPU   | node's memory       |
| ---------------- | ------------- | ----------- | --------------------- | ------------ | ------------------- |
| before the storm | 33% (93%)     | 40% (98%)   | 220.0 MiB (261.0 MiB) | 9.2% (20.4%) | 17.7 MiB (36.4 MiB) |
| in the storm     | 25% (92%)     | 47% (99%)   | 233.0 MiB (327.0 MiB) | 8.2% (20.7%) | 26.5 MiB (72.5 MiB) |

| Target                                                 | The whole     | The worst                                   |
| ------------------------------------------------------ | ------------- | ------------------------------------------- |
| No acknowledged write is lost                          | met: 0        | met: 0                                      |
| No read is wrong                                       | met: 0        | met: 0                                      |
| No request fails, and no node crashes                  | met: 0        | met: 0                                      |
| No one-writer pair diverges                            | met: 0        | met: 0                                      |
| No pair needs a full copy                              | met: 0        | met: 0                                      |
| Every pair where both wrote is held                    | met: 0        | met: 0                                      |
| Every pair ends level                                  | met: 0        | met: 0                                      |
| No pair that was not cut splits                        | MISSED: 9     | MISSED: 2, pair 190 (8 of 80 miss)          |
| p99 in resyncs is at most 2x that before               | MISSED: 7.34x | MISSED: 125.26x, pair 65 (84 of 112 miss)   |
| No write waits over 1.5 s                              | met: 1.44 s   | met: 1.44 s, pair 0                         |
| Level within 60 s of the last flap                     | met: 55.69 s  | met: 55.69 s, pair 72                       |
| Throughput is within 10% of the rate offered           | met: 0.01%    | met: 0.29%, pair 42                         |
| History is at most 32 generations                      | met: 32       | met: 32, node 119b                          |
| Metadata in the second half is at most 1.25x the first | met: 1.05x    | MISSED: 1.30x, node 10a (1 of 400 miss)     |
| Memory in the second half is at most 1.25x the first   | met: 1.04x    | MISSED: 1.56x, node 138a (18 of 400 miss)   |
| An idle node has at most 32 MiB                        | met: 23.9 MiB | MISSED: 57.5 MiB, node 30b (40 of 400 miss) |
| An idle node uses at most 0.5% of a core               | met: 0.34%    | MISSED: 0.56%, node 126a (10 of 400 miss)   |
| An idle node has at most 6 threads                     | met: 5        | met: 6, node 105b                           |

## From 10 pairs to 200

The same 40 flaps, one run each, on different machines each time. Nothing was lost in any. The two rehearsals were at b82a654, with
a variant of the pacer ([001](../ceiling.md)) on all of the 10 pairs and half of the 50. The 50 shared 2.2 Gbit/s between their rooms.

| Pairs | Writes/s of 1,000: least, median | Of 5,000: least | Median pair's p99 before; in resyncs | The whole | Slowest write | Last level | Uncut pairs that split |
|---|---|---|---|---|---|---|---|
| 10 | 997, 1,001 | 4,988 | 16; 27 ms | 5.0x | 0.86 s | 51 s | 0 of 4 |
| 50 | 998, 1,000 | 4,990 | 38; 48 ms | 8.5x | 1.56 s | 36 s | 0 of 20 |
| 200 | 997, 1,000 | 4,988 | 2.8; 10 ms | 7.3x | 1.44 s | 56 s | 8 of 80 |

Throughput for each pair is the same within 0.5%. The load is paced, so that shows only that every pair kept up.
