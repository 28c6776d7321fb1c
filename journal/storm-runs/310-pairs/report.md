# 300 of 310 pairs cut 40 times in 600 s, at 15185 writes/s

The plain release build of 53230be0, with default settings, on a virtual machine with 32 AMD EPYC cores and 64 GiB, whose host was crowded.
The flags were `--pairs 310 --dir /dev/shm/s --calm-seconds 30`. `perf` sampled it for 40 s, from about 235 s.

| What happened | |
| --- | --- |
| Pairs checked | 310 |
| - with two writers | 29 |
| - with a lossy link | 23 |
| - diverged, and resolved | 28 |
| Splits | 12532 |
| Meetings interrupted | 1412 |
| Resyncs | 10439 |
| - interrupted | 4593 |
| - blocks to send | 3590235 |
| - mean duration | 2.22 s |
| Kills | 156 |
| - in the middle of a resync | 156 |
| Power losses | 48 |
| - with writes in the cache | 39 |
| Longest from either to the next answer | 4.02 s |
| Reads checked under load | 530718 |
| Disk space of all nodes | 32.3 GiB |
| Surveys from the office | 133 |
| - nodes in each | 620 |
| Latest cut or heal | 337.7 ms |

| Writes | count | p50 | p99 | max | median pair's p99 | worst pair's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 456858 | 4.0 ms | 110.5 ms | 399.3 ms | 56.4 ms | 251.6 ms, pair 243 |
| in the pair's own resyncs | 1380938 | 6.3 ms | 1.42 s | 3.45 s | 1.15 s | 2.73 s, pair 186 |
| within 2 s of a heal | 1148118 | 3.8 ms | 810.4 ms | 3.42 s | 598.4 ms | 2.34 s, pair 16 |
| all that waited out no cut | 9751730 | 1.7 ms | 681.4 ms | 3.45 s | 503.2 ms | 1.25 s, pair 2 |
| all, with the cuts' stalls | 10083136 | 1.8 ms | 793.0 ms | 3.75 s | 652.6 ms | 1.42 s, pair 132 |
| not cut: before the storm | 4051 | 3.2 ms | 56.4 ms | 190.8 ms | 51.8 ms | 128.6 ms, pair 300 |
| not cut: within 2 s of the others' heal | 11042 | 3.0 ms | 560.7 ms | 1.89 s | 560.7 ms | 759.4 ms, pair 307 |

| Kind of pair: median (worst) | pairs | p99 before | p99, but for cuts | slowest write | level |
| --- | --- | --- | --- | --- | --- |
| kills | 39 | 51.8 ms (163.1 ms) | 514.2 ms (1.17 s) | 2.41 s (3.27 s) | 3.02 s (5.35 s) |
| lossy link | 17 | 47.5 ms (202.6 ms) | 503.2 ms (776.0 ms) | 2.50 s (3.26 s) | 3.05 s (4.52 s) |
| not cut | 9 | 50.6 ms (128.6 ms) | 423.1 ms (573.0 ms) | 1.69 s (2.11 s) | none (none) |
| only cut | 204 | 57.7 ms (185.8 ms) | 503.2 ms (1.12 s) | 2.61 s (3.56 s) | 3.05 s (5.16 s) |
| power losses | 12 | 78.1 ms (251.6 ms) | 560.7 ms (846.3 ms) | 2.28 s (3.30 s) | 3.04 s (4.79 s) |
| two writers | 29 | 58.9 ms (156.2 ms) | 611.5 ms (1.25 s) | 2.58 s (3.75 s) | never (never) |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
| --- | --- | --- | --- | --- | --- | --- |
| cut | 300 | 14 | 25 | 1338 | 4.1 ms | 110.5 ms |
| not cut | 10 | 14 | 14 | 14 | 3.2 ms | 56.4 ms |

| Idle node: median (most) | memory | its own | of a core | threads |
| --- | --- | --- | --- | --- |
| new, connected | 20.9 MiB (23.7 MiB) | 4.3 MiB (7.2 MiB) | 0.22% (0.27%) | 11 (11) |
| new, peer unreachable | 20.9 MiB (23.7 MiB) | 4.3 MiB (7.2 MiB) | 0.19% (0.22%) | 11 (11) |
| after the storm | 24.9 MiB (37.6 MiB) | 8.0 MiB (20.3 MiB) | 0.34% (2.57%) | 11 (16) |

| Median (most) | machine's CPU | machine's memory | node's CPU | node's memory |
| --- | --- | --- | --- | --- |
| before the storm | 80% (80%) | 37549.0 MiB (37549.0 MiB) | 2.5% (27.3%) | 24.5 MiB (31.3 MiB) |
| in the storm | 68% (68%) | 43554.0 MiB (43554.0 MiB) | 1.8% (91.1%) | 28.7 MiB (63.3 MiB) |

| The machines' own probes | median machine | worst |
| --- | --- | --- |
| usual round trip | 0.1 ms | 0.1 ms |
| packets lost | 0 | 0 |
| scheduler: stalls over 30 ms | 39 | 39 |
| scheduler: the longest | 303.7 ms | 303.7 ms |
| disk: stalls over 30 ms | 2 | 2 |
| disk: the longest | 51.6 ms | 51.6 ms |
| silence: stalls over 30 ms | 49 | 49 |
| silence: the longest | 313.7 ms | 313.7 ms |
| round trip: stalls over 30 ms | 12 | 12 |
| round trip: the longest | 356.4 ms | 356.4 ms |
| unacknowledged TCP: stalls over 30 ms | 0 | 0 |
| unacknowledged TCP: the longest | 0.0 ms | 0.0 ms |
| moments at which a split would be explained | 0.5% | 0.5% |

| Of 20 full flaps: median (worst) | half of the pairs | 90% | the last |
| --- | --- | --- | --- |
| from a cut until the writer is alone | 568.4 ms (723.5 ms) | 703.3 ms (1.30 s) | 757.7 ms (1.33 s) |
| from a heal until they have met | 150.5 ms (531.5 ms) | 284.7 ms (844.5 ms) | 471.7 ms (2.20 s) |
| from a heal until level | 3.49 s (7.16 s) | 5.12 s (never) | 6.92 s (never) |
| the same, after the last heal | 3.04 s | 3.71 s | 5.35 s |
| resolving and reading back | 602.1 ms | 1.08 s | 1.43 s |

| All cores' time | programs | kernel | interrupts | withheld | idle, for a disk | idle |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 35% | 32% | 4% | 10% | 2% | 18% |
| in cuts | 19% | 22% | 1% | 16% | 3% | 39% |
| from a heal until 90% are level | 35% | 26% | 3% | 15% | 2% | 19% |
| from then until all are | 32% | 25% | 3% | 22% | 2% | 17% |

| The mean machine | a core is wanted | the storm's own cores | disk busy | its writes/s | its MB/s | network, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 57% | 1.63 | 0% | 0 | 0 | 72.7 |
| in cuts | 20% | 1.63 | 0% | 0 | 0 | 7.3 |
| from a heal until 90% are level | 57% | 1.37 | 0% | 0 | 0 | 128.7 |
| from then until all are | 57% | 1.46 | 0% | 0 | 0 | 113.4 |

| The slowest tenth: median | resyncs | until they met | then until level | blocks |
| --- | --- | --- | --- | --- |
| kills | 95 of 780 | 180.8 ms | 5.26 s | 1371 |
| lossy link | 41 of 340 | 179.8 ms | 5.03 s | 1474 |
| only cut | 389 of 4080 | 202.6 ms | 5.18 s | 1000 |
| power losses | 35 of 240 | 209.1 ms | 5.32 s | 2472 |

| The slowest heals | the last pair | met | level | blocks | its machines' CPU |
| --- | --- | --- | --- | --- | --- |
| 14, at 260.3 s | 118 (only cut) | 214.5 ms | never | 302 | 78%, 78% |
| 29, at 472.3 s | 258 (only cut) | 441.8 ms | never | 323 | 88%, 88% |
| 30, at 491.6 s | 293 (only cut) | 66.8 ms | never | 130 | 87%, 87% |
| 31, at 508.8 s | 81 (only cut) | 379.5 ms | never | 506 | 88%, 88% |
| 34, at 553.0 s | 201 (only cut) | 222.8 ms | never | 246 | 84%, 84% |
| 36, at 591.1 s | 36 (only cut) | 137.6 ms | 12.74 s | 970 | 84%, 84% |
| 4, at 108.9 s | 0 (kills) | 113.8 ms | 11.24 s | 13237 | 78%, 78% |

| Target | The whole | The worst |
| --- | --- | --- |
| No acknowledged write is lost | met: 0 | met: 0 |
| No read is wrong | met: 0 | met: 0 |
| No request fails, and no node crashes | met: 0 | met: 0 |
| No one-writer pair diverges | met: 0 | met: 0 |
| No pair needs a full copy | met: 0 | met: 0 |
| Every pair where both wrote is held | met: 0 | met: 0 |
| Every diverged pair has whole replicas | met: 0 | met: 0 |
| No resolve moves data | met: 0 | met: 0 |
| Every pair ends level | met: 0 | met: 0 |
| No pair that was not cut splits | MISSED: 69 | MISSED: 9, pair 304 (10 of 10 miss) |
| None does unless its machines stall | MISSED: 66 | MISSED: 9, pair 304 (10 of 10 miss) |
| With one writer, p99 but for cuts is at most 10 ms | MISSED: 666.8 ms | MISSED: 1.17 s, pair 0 (281 of 281 miss) |
| In resyncs it is at most 2x that before | MISSED: 12.61x | MISSED: 69.79x, pair 210 (273 of 274 miss) |
| No write waits over 1.5 s | MISSED: 3.75 s | MISSED: 3.75 s, pair 288 (286 of 310 miss) |
| Level within 30 s of the last flap | met: 5.35 s | met: 5.35 s, pair 0 |
| Level for good within those 30 s | met: 5.35 s | met: 5.35 s, pair 0 |
| Throughput is within 10% of the rate offered | met: 0.10% | met: 2.23%, pair 267 |
| Both nodes take at most 400 us of CPU for a write | MISSED: 1079 us | MISSED: 1385 us, before the storm (2 of 2 miss) |
| `fleet status` answers in 2 s | met: 718.5 ms | MISSED: 21.62 s, at 505 s (27 of 133 miss) |
| It has every node that is running | MISSED: 320 | MISSED: 196, at 505 s (3 of 133 miss) |
| A split adds at most 4 generations to the history | MISSED: 4.46 | MISSED: 4.46, node 35b (25 of 620 miss) |
| Metadata in the second half is at most 1.25x the first | met: 1.00x | met: 1.20x, node 2b |
| Memory in the second half is at most 1.25x the first | met: 1.07x | MISSED: 1.45x, node 182b (24 of 620 miss) |
| An idle node has at most 32 MiB | met: 25.2 MiB | MISSED: 37.6 MiB, node 0a (5 of 620 miss) |
| An idle node uses at most 0.1% of a core | MISSED: 0.35% | MISSED: 2.57%, node 3a (620 of 620 miss) |

Went alone without a cut (69; all are in problems.txt):
- 300a at 475.208 s, for 798.0 ms, busy (withheld) 88% (46%) and 88% (46%): NOT EXPLAINED by 300a's scheduler 20.6 ms, 300a's silence 46.8 ms, 300b's scheduler 46.8 ms, 300b's silence 20.8 ms
- 300a at 479.183 s, for 33.0 ms, busy (withheld) 87% (49%) and 87% (49%): NOT EXPLAINED by 300a's scheduler 28.9 ms, 300a's silence 16.8 ms, 300b's scheduler 16.8 ms, 300b's silence 28.8 ms

One writer, and a long wait (258; all are in problems.txt):
- 297a (only cut) waited 3.56 s from 481.761 s: 297a's scheduler 22.5 ms, 297a's silence 21.1 ms, 297b's scheduler 21.1 ms, 297b's silence 16.9 ms
- 26a (only cut) waited 3.51 s from 539.988 s: 26a's scheduler 49.8 ms, 26a's silence 40.6 ms, 26a's round trip 17.3 ms, 26b's scheduler 40.6 ms, 26b's silence 60.2 ms, 26b's round trip 44.5 ms

Running, and gave the office no status (320; all are in problems.txt):
- 9a at 489.0 s: no connection in time; check that machine and the network, or raise --timeout
- 73b at 489.0 s: no connection in time; check that machine and the network, or raise --timeout

storm: PASS, every promise held; 300 of 310 pairs cut 40 times in 600 s, at 15185 writes/s; 10083136 writes acknowledged, 789920 blocks read back; of 25 targets, 16 met on the whole and 13 on the worst pair
