# 300 of 500 pairs cut 40 times in 600 s, at 94970 writes/s

The plain release build of d886598d, with default settings, on 100 virtual machines with 4 AMD EPYC cores, 16 GiB and ext4 each. One more was the office.
Their network is tunnelled, on their own cores. The flags were `--pairs 500 --writes-per-second 100 --busy-writes-per-second 1000`.
`perf` sampled ten of the machines from 200 to 290 s.

| What happened | |
| --- | --- |
| Pairs checked | 500 |
| - with two writers | 47 |
| - with a lossy link | 23 |
| - diverged, and resolved | 28 |
| Splits | 12407 |
| Meetings interrupted | 1273 |
| Resyncs | 11113 |
| - interrupted | 3854 |
| - blocks to send | 17130130 |
| - mean duration | 1.37 s |
| Kills | 156 |
| - in the middle of a resync | 156 |
| Power losses | 48 |
| - with writes in the cache | 43 |
| Longest from either to the next answer | 2.72 s |
| Reads checked under load | 3619023 |
| Disk space of all nodes | 132.6 GiB |
| Surveys from the office | 145 |
| - nodes in each | 1000 |
| Latest cut or heal | 264.3 ms |

| Writes | count | p50 | p99 | max | median pair's p99 | worst pair's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 5697734 | 10.6 ms | 125.8 ms | 637.9 ms | 54.0 ms | 414.1 ms, pair 481 |
| in the pair's own resyncs | 3434583 | 17.9 ms | 251.6 ms | 793.3 ms | 92.9 ms | 585.6 ms, pair 169 |
| within 2 s of a heal | 7419319 | 9.3 ms | 115.4 ms | 793.3 ms | 68.6 ms | 388.0 ms, pair 292 |
| all that waited out no cut | 67656812 | 7.7 ms | 103.5 ms | 793.3 ms | 64.3 ms | 371.6 ms, pair 250 |
| all, with the cuts' stalls | 68759477 | 7.7 ms | 225.8 ms | 1.72 s | 319.3 ms | 681.4 ms, pair 250 |
| not cut: before the storm | 2278989 | 11.4 ms | 137.2 ms | 637.9 ms | 57.7 ms | 414.1 ms, pair 481 |
| not cut: within 2 s of the others' heal | 3042692 | 10.0 ms | 105.8 ms | 523.7 ms | 65.7 ms | 251.6 ms, pair 403 |

| Kind of pair: median (worst) | pairs | p99 before | p99, but for cuts | slowest write | level |
| --- | --- | --- | --- | --- | --- |
| kills | 34 | 74.8 ms (216.2 ms) | 71.6 ms (251.6 ms) | 793.2 ms (1.05 s) | 1.08 s (2.18 s) |
| kills, busy | 5 | 57.7 ms (211.6 ms) | 89.0 ms (120.5 ms) | 807.9 ms (845.5 ms) | 3.57 s (4.78 s) |
| lossy link | 17 | 47.5 ms (137.2 ms) | 41.7 ms (89.0 ms) | 760.0 ms (1.17 s) | 1.01 s (2.83 s) |
| not cut | 163 | 51.8 ms (414.1 ms) | 67.1 ms (230.7 ms) | 239.0 ms (696.4 ms) | none (none) |
| not cut, busy | 18 | 81.6 ms (405.2 ms) | 89.0 ms (246.2 ms) | 260.2 ms (544.8 ms) | none (none) |
| only cut | 181 | 49.6 ms (262.7 ms) | 62.9 ms (240.9 ms) | 758.0 ms (1.41 s) | 1.05 s (2.82 s) |
| only cut, busy | 23 | 42.6 ms (257.1 ms) | 79.8 ms (371.6 ms) | 817.3 ms (1.72 s) | 3.47 s (12.18 s) |
| power losses | 12 | 68.6 ms (262.7 ms) | 70.1 ms (125.8 ms) | 806.3 ms (943.7 ms) | 1.19 s (2.43 s) |
| two writers | 43 | 62.9 ms (149.6 ms) | 56.4 ms (146.4 ms) | 732.0 ms (939.9 ms) | never (never) |
| two writers, busy | 4 | 159.6 ms (159.6 ms) | 112.9 ms (166.7 ms) | 854.7 ms (1.25 s) | never (never) |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
| --- | --- | --- | --- | --- | --- | --- |
| cut, offered 100/s | 270 | 99 | 100 | 101 | 9.8 ms | 108.1 ms |
| not cut, offered 100/s | 180 | 99 | 100 | 101 | 10.0 ms | 112.9 ms |
| cut, offered 1000/s | 30 | 997 | 1000 | 1002 | 10.6 ms | 123.1 ms |
| not cut, offered 1000/s | 20 | 998 | 1000 | 1003 | 12.9 ms | 156.2 ms |

| Idle node: median (most) | memory | its own | of a core | threads |
| --- | --- | --- | --- | --- |
| new, connected | 23.3 MiB (26.0 MiB) | 6.7 MiB (9.2 MiB) | 0.50% (1.22%) | 12 (12) |
| new, peer unreachable | 23.2 MiB (25.8 MiB) | 6.6 MiB (9.2 MiB) | 0.39% (1.30%) | 12 (12) |
| after the storm | 28.8 MiB (43.6 MiB) | 11.9 MiB (25.9 MiB) | 0.75% (4.02%) | 15 (22) |

| Median (most) | machine's CPU | machine's memory | node's CPU | node's memory |
| --- | --- | --- | --- | --- |
| before the storm | 67% (89%) | 521.0 MiB (612.0 MiB) | 10.3% (48.8%) | 30.9 MiB (47.6 MiB) |
| in the storm | 60% (84%) | 576.0 MiB (732.0 MiB) | 10.0% (56.1%) | 34.9 MiB (68.6 MiB) |

| The machines' own probes | median machine | worst |
| --- | --- | --- |
| usual round trip | 6.4 ms | 19.6 ms |
| packets lost | 0 | 0 |
| scheduler: stalls over 30 ms | 9 | 470 |
| scheduler: the longest | 61.9 ms | 468.6 ms |
| disk: stalls over 30 ms | 5 | 240 |
| disk: the longest | 51.6 ms | 207.6 ms |
| silence: stalls over 30 ms | 58 | 563 |
| silence: the longest | 100.6 ms | 494.3 ms |
| round trip: stalls over 30 ms | 200 | 1098 |
| round trip: the longest | 133.1 ms | 500.0 ms |
| unacknowledged TCP: stalls over 30 ms | 0 | 505 |
| unacknowledged TCP: the longest | 0.0 ms | 359.3 ms |
| moments at which a split would be explained | 1.4% | 15.0% |

| Of 20 full flaps: median (worst) | half of the pairs | 90% | the last |
| --- | --- | --- | --- |
| from a cut until the writer is alone | 526.5 ms (705.0 ms) | 681.1 ms (728.9 ms) | 808.0 ms (1.24 s) |
| from a heal until they have met | 122.6 ms (142.0 ms) | 257.3 ms (295.7 ms) | 568.8 ms (4.91 s) |
| from a heal until level | 868.4 ms (1.64 s) | 2.39 s (4.67 s) | never (never) |
| the same, after the last heal | 1.14 s | 2.27 s | 12.18 s |
| resolving and reading back | 981.7 ms | 2.27 s | 26.78 s |

| All cores' time | programs | kernel | interrupts | withheld | idle, for a disk | idle |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 15% | 30% | 5% | 17% | 9% | 24% |
| in cuts | 12% | 24% | 4% | 15% | 10% | 36% |
| from a heal until 90% are level | 17% | 32% | 6% | 14% | 9% | 23% |
| from then until all are | 16% | 31% | 5% | 15% | 9% | 24% |

| The mean machine | a core is wanted | the storm's own cores | disk busy | its writes/s | its MB/s | network, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 42% | 0.22 | 66% | 11213 | 54 | 8.5 |
| in cuts | 28% | 0.23 | 57% | 9568 | 43 | 4.2 |
| from a heal until 90% are level | 46% | 0.22 | 68% | 12092 | 56 | 21.0 |
| from then until all are | 44% | 0.22 | 67% | 12414 | 53 | 10.3 |

| The slowest tenth: median | resyncs | until they met | then until level | blocks |
| --- | --- | --- | --- | --- |
| kills | 36 of 680 | 267.7 ms | 3.18 s | 1474 |
| kills, busy | 81 of 100 | 149.5 ms | 3.52 s | 9093 |
| lossy link | 2 of 340 | 297.7 ms | 4.42 s | 7063 |
| only cut | 64 of 3620 | 311.6 ms | 2.62 s | 1048 |
| only cut, busy | 374 of 460 | 151.8 ms | 3.87 s | 8541 |
| power losses | 3 of 240 | 142.7 ms | 2.16 s | 931 |

| The slowest heals | the last pair | met | level | blocks | its machines' CPU |
| --- | --- | --- | --- | --- | --- |
| 1, at 100.9 s | 250 (only cut, busy) | 525.7 ms | never | 9088 | 86%, 90% |
| 14, at 290.3 s | 280 (kills, busy) | 192.3 ms | never | 16832 | 73%, 77% |
| 19, at 356.7 s | 250 (only cut, busy) | 692.2 ms | never | 12710 | 82%, 92% |
| 24, at 432.8 s | 236 (only cut) | 535.7 ms | never | 1608 | 49%, 93% |
| 29, at 502.3 s | 260 (only cut, busy) | 92.6 ms | never | 15112 | 89%, 55% |
| 30, at 521.6 s | 250 (only cut, busy) | 593.6 ms | never | 14563 | 79%, 92% |
| 36, at 621.1 s | 14 (kills) | 673.4 ms | never | 3290 | 52%, 92% |
| 26, at 463.3 s | 236 (only cut) | 385.3 ms | 13.06 s | 1940 | 56%, 89% |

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
| No pair that was not cut splits | MISSED: 332 | MISSED: 54, pair 314 (46 of 200 miss) |
| None does unless its machines stall | met: 0 | met: 0 |
| With one writer, p99 but for cuts is at most 50 ms | MISSED: 103.5 ms | MISSED: 371.6 ms, pair 250 (298 of 453 miss) |
| In resyncs it is at most 2x that before | met: 2.00x | MISSED: 24.15x, pair 181 (122 of 318 miss) |
| No write waits over 1.5 s | MISSED: 1.72 s | MISSED: 1.72 s, pair 250 (1 of 500 miss) |
| Level within 30 s of the last flap | met: 12.18 s | met: 12.18 s, pair 250 |
| Level for good within those 30 s | MISSED: 61.76 s | MISSED: 61.76 s, pair 122 (19 of 272 miss) |
| Throughput is within 10% of the rate offered | met: 0.03% | met: 1.19%, pair 143 |
| Both nodes take at most 400 us of CPU for a write | MISSED: 1236 us | MISSED: 1321 us, before the storm (2 of 2 miss) |
| `fleet status` answers in 2 s | met: 1.03 s | MISSED: 3.99 s, at 165 s (6 of 145 miss) |
| It has every node that is running | met: 0 | met: 0 |
| A split adds at most 4 generations to the history | MISSED: 4.29 | MISSED: 4.29, node 57b (6 of 1000 miss) |
| Metadata in the second half is at most 1.25x the first | met: 1.01x | MISSED: 1.25x, node 280a (1 of 1000 miss) |
| Memory in the second half is at most 1.25x the first | met: 1.02x | met: 1.22x, node 120b |
| An idle node has at most 32 MiB | met: 29.3 MiB | MISSED: 43.6 MiB, node 200a (88 of 1000 miss) |
| An idle node uses at most 0.1% of a core | MISSED: 0.87% | MISSED: 4.02%, node 100b (1000 of 1000 miss) |

Went alone without a cut (332; all are in problems.txt):
- 301b at 82.840 s, for 10.02 s, busy (withheld) 90% (54%) and 29% (1%): 301a's scheduler 36.9 ms, 301a's disk 32.9 ms, 301a's silence 43.9 ms, 301a's round trip 68.9 ms, 301a's unacknowledged TCP 70.8 ms, 301b's silence 44.4 ms, 301b's round trip 67.8 ms, 301b's unacknowledged TCP 50.4 ms
- 301b at 93.633 s, for 10.02 s, busy (withheld) 89% (56%) and 50% (18%): 301a's scheduler 146.5 ms, 301a's disk 29.1 ms, 301a's silence 39.3 ms, 301a's round trip 191.8 ms, 301a's unacknowledged TCP 36.9 ms, 301b's silence 146.1 ms, 301b's round trip 167.4 ms, 301b's unacknowledged TCP 40.7 ms

One writer, and a long wait (1; all are in problems.txt):
- 250b (only cut, busy) waited 1.72 s from 513.243 s: 250a's silence 317.8 ms, 250a's round trip 341.2 ms, 250b's scheduler 306.9 ms, 250b's disk 150.6 ms, 250b's silence 94.1 ms, 250b's round trip 383.5 ms

storm: PASS, every promise held; 300 of 500 pairs cut 40 times in 600 s, at 94970 writes/s; 68759477 writes acknowledged, 12504000 blocks read back; of 25 targets, 18 met on the whole and 14 on the worst pair
