# 300 of 500 pairs cut 40 times in 600 s, at 94970 writes/s

The plain release build of 7909dd22, with default settings, on 100 virtual machines with 4 AMD EPYC cores, 16 GiB and ext4 each. One more was the office.
Their network is tunnelled, on their own cores, and their speeds vary. The flags were `--pairs 500 --writes-per-second 100 --busy-writes-per-second 1000`.

| What happened | |
| --- | --- |
| Pairs checked | 500 |
| - with two writers | 47 |
| - with a lossy link | 23 |
| - diverged, and resolved | 29 |
| Splits | 12377 |
| Meetings interrupted | 1476 |
| Resyncs | 11021 |
| - interrupted | 4096 |
| - blocks to send | 17404306 |
| - mean duration | 1.40 s |
| Kills | 156 |
| - in the middle of a resync | 156 |
| Power losses | 48 |
| - with writes in the cache | 41 |
| Longest from either to the next answer | 4.90 s |
| Reads checked under load | 3618188 |
| Disk space of all nodes | 134.9 GiB |
| Surveys from the office | 145 |
| - nodes in each | 1000 |
| Latest cut or heal | 562.4 ms |

| Writes | count | p50 | p99 | max | median pair's p99 | worst pair's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 5698751 | 8.6 ms | 131.4 ms | 851.7 ms | 45.4 ms | 441.9 ms, pair 130 |
| in the pair's own resyncs | 3894901 | 17.1 ms | 286.5 ms | 5.56 s | 115.4 ms | 5.00 s, pair 140 |
| within 2 s of a heal | 7421634 | 8.8 ms | 134.2 ms | 2.65 s | 85.2 ms | 2.29 s, pair 140 |
| all that waited out no cut | 67644159 | 7.2 ms | 128.6 ms | 5.56 s | 85.2 ms | 3.17 s, pair 140 |
| all, with the cuts' stalls | 68759769 | 7.4 ms | 257.1 ms | 5.86 s | 319.3 ms | 4.39 s, pair 140 |
| not cut: before the storm | 2279460 | 7.7 ms | 110.5 ms | 567.0 ms | 46.4 ms | 388.0 ms, pair 459 |
| not cut: within 2 s of the others' heal | 3042157 | 9.6 ms | 140.2 ms | 1.67 s | 87.0 ms | 1.31 s, pair 461 |

| Kind of pair: median (worst) | pairs | p99 before | p99, but for cuts | slowest write | level |
| --- | --- | --- | --- | --- | --- |
| kills | 34 | 36.6 ms (371.6 ms) | 85.2 ms (666.8 ms) | 786.5 ms (1.99 s) | 1.05 s (2.14 s) |
| kills, busy | 5 | 94.9 ms (131.4 ms) | 189.8 ms (3.17 s) | 895.0 ms (5.86 s) | 2.03 s (16.76 s) |
| lossy link | 17 | 37.4 ms (194.0 ms) | 68.6 ms (189.8 ms) | 796.7 ms (1.50 s) | 763.0 ms (2.00 s) |
| not cut | 163 | 45.4 ms (388.0 ms) | 87.0 ms (1.03 s) | 277.7 ms (2.93 s) | none (none) |
| not cut, busy | 18 | 39.9 ms (211.6 ms) | 103.5 ms (333.4 ms) | 335.7 ms (934.8 ms) | none (none) |
| only cut | 181 | 46.4 ms (414.1 ms) | 81.6 ms (922.8 ms) | 772.9 ms (2.15 s) | 1.07 s (12.37 s) |
| only cut, busy | 23 | 46.4 ms (441.9 ms) | 90.9 ms (274.4 ms) | 825.6 ms (1.05 s) | 4.23 s (20.54 s) |
| power losses | 12 | 52.9 ms (131.4 ms) | 55.2 ms (652.6 ms) | 765.6 ms (3.11 s) | 1.27 s (2.10 s) |
| two writers | 43 | 50.6 ms (319.3 ms) | 97.0 ms (274.4 ms) | 746.4 ms (1.89 s) | never (never) |
| two writers, busy | 4 | 99.1 ms (194.0 ms) | 112.9 ms (194.0 ms) | 789.3 ms (980.1 ms) | never (never) |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
| --- | --- | --- | --- | --- | --- | --- |
| cut, offered 100/s | 270 | 99 | 100 | 101 | 8.4 ms | 137.2 ms |
| not cut, offered 100/s | 180 | 99 | 100 | 101 | 8.2 ms | 123.1 ms |
| cut, offered 1000/s | 30 | 997 | 1000 | 1001 | 9.8 ms | 156.2 ms |
| not cut, offered 1000/s | 20 | 998 | 1000 | 1002 | 7.4 ms | 101.3 ms |

| Idle node: median (most) | memory | its own | of a core | threads |
| --- | --- | --- | --- | --- |
| new, connected | 20.8 MiB (23.6 MiB) | 4.4 MiB (6.9 MiB) | 0.48% (1.43%) | 12 (12) |
| new, peer unreachable | 20.8 MiB (23.5 MiB) | 4.4 MiB (7.0 MiB) | 0.38% (1.14%) | 12 (12) |
| after the storm | 27.2 MiB (41.2 MiB) | 10.4 MiB (24.1 MiB) | 0.75% (8.45%) | 15 (25) |

| Median (most) | machine's CPU | machine's memory | node's CPU | node's memory |
| --- | --- | --- | --- | --- |
| before the storm | 64% (94%) | 454.0 MiB (553.0 MiB) | 10.3% (52.9%) | 27.6 MiB (43.8 MiB) |
| in the storm | 59% (83%) | 527.0 MiB (687.0 MiB) | 10.0% (54.2%) | 33.4 MiB (79.1 MiB) |

| The machines' own probes | median machine | worst |
| --- | --- | --- |
| usual round trip | 6.4 ms | 15.8 ms |
| packets lost | 0 | 4 |
| scheduler: stalls over 30 ms | 24 | 299 |
| scheduler: the longest | 83.1 ms | 883.7 ms |
| disk: stalls over 30 ms | 10 | 239 |
| disk: the longest | 58.9 ms | 534.4 ms |
| silence: stalls over 30 ms | 101 | 332 |
| silence: the longest | 132.2 ms | 988.8 ms |
| round trip: stalls over 30 ms | 200 | 586 |
| round trip: the longest | 169.7 ms | 1.11 s |
| unacknowledged TCP: stalls over 30 ms | 0 | 401 |
| unacknowledged TCP: the longest | 0.0 ms | 1.03 s |
| moments at which a split would be explained | 2.2% | 11.9% |

| Of 20 full flaps: median (worst) | half of the pairs | 90% | the last |
| --- | --- | --- | --- |
| from a cut until the writer is alone | 509.5 ms (704.0 ms) | 681.0 ms (732.4 ms) | 783.7 ms (10.11 s) |
| from a heal until they have met | 120.6 ms (152.0 ms) | 259.3 ms (335.0 ms) | 2.22 s (9.79 s) |
| from a heal until level | 840.7 ms (1.63 s) | 2.60 s (5.77 s) | never (never) |
| the same, after the last heal | 1.10 s | 2.18 s | 20.54 s |
| resolving and reading back | 984.9 ms | 3.05 s | 23.81 s |

| All cores' time | programs | kernel | interrupts | withheld | idle, for a disk | idle |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 15% | 31% | 5% | 13% | 10% | 26% |
| in cuts | 12% | 24% | 4% | 14% | 10% | 36% |
| from a heal until 90% are level | 17% | 32% | 6% | 14% | 9% | 23% |
| from then until all are | 16% | 31% | 5% | 14% | 9% | 24% |

| The mean machine | a core is wanted | the storm's own cores | disk busy | its writes/s | its MB/s | network, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| before the storm | 41% | 0.22 | 65% | 11856 | 56 | 8.3 |
| in cuts | 28% | 0.23 | 57% | 9627 | 43 | 4.1 |
| from a heal until 90% are level | 47% | 0.22 | 68% | 12123 | 56 | 20.0 |
| from then until all are | 44% | 0.22 | 67% | 12444 | 53 | 10.0 |

| The slowest tenth: median | resyncs | until they met | then until level | blocks |
| --- | --- | --- | --- | --- |
| kills | 32 of 680 | 357.7 ms | 2.55 s | 1431 |
| kills, busy | 63 of 100 | 182.1 ms | 5.72 s | 12361 |
| lossy link | 32 of 340 | 1.74 s | 1.63 s | 1278 |
| only cut | 104 of 3620 | 262.3 ms | 4.32 s | 1418 |
| only cut, busy | 326 of 460 | 153.8 ms | 4.53 s | 9115 |
| power losses | 3 of 240 | 667.8 ms | never | 1289 |

| The slowest heals | the last pair | met | level | blocks | its machines' CPU |
| --- | --- | --- | --- | --- | --- |
| 1, at 100.9 s | 250 (only cut, busy) | 135.7 ms | never | 8540 | 64%, 65% |
| 4, at 138.9 s | 130 (only cut, busy) | 262.5 ms | never | 26475 | 94%, 50% |
| 6, at 168.0 s | 216 (only cut) | 117.5 ms | never | 444 | 80%, 39% |
| 9, at 198.7 s | 110 (only cut, busy) | 153.8 ms | never | 26907 | 61%, 88% |
| 14, at 290.3 s | 280 (kills, busy) | 216.3 ms | never | 16299 | 80%, 78% |
| 19, at 356.7 s | 267 (only cut) | 439.2 ms | never | 1577 | 78%, 93% |
| 26, at 463.3 s | 257 (only cut) | 266.3 ms | never | 2407 | 46%, 91% |
| 29, at 502.3 s | 10 (only cut, busy) | 369.6 ms | never | 15106 | 90%, 48% |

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
| No pair that was not cut splits | MISSED: 367 | MISSED: 24, pair 499 (43 of 200 miss) |
| None does unless its machines stall | met: 0 | met: 0 |
| With one writer, p99 but for cuts is at most 50 ms | MISSED: 128.6 ms | MISSED: 3.17 s, pair 140 (381 of 453 miss) |
| In resyncs it is at most 2x that before | MISSED: 2.18x | MISSED: 234.75x, pair 140 (160 of 314 miss) |
| No write waits over 1.5 s | MISSED: 5.86 s | MISSED: 5.86 s, pair 140 (10 of 500 miss) |
| Level within 30 s of the last flap | met: 20.54 s | met: 20.54 s, pair 250 |
| Level for good within those 30 s | MISSED: 63.47 s | MISSED: 63.47 s, pair 130 (5 of 272 miss) |
| Throughput is within 10% of the rate offered | met: 0.03% | met: 1.22%, pair 263 |
| Both nodes take at most 400 us of CPU for a write | MISSED: 1246 us | MISSED: 1360 us, before the storm (2 of 2 miss) |
| `fleet status` answers in 2 s | MISSED: 2.81 s | MISSED: 9.45 s, at 232 s (111 of 145 miss) |
| It has every node that is running | MISSED: 7 | MISSED: 7, at 345 s (1 of 145 miss) |
| A split adds at most 4 generations to the history | MISSED: 6.00 | MISSED: 6.00, node 200b (19 of 1000 miss) |
| Metadata in the second half is at most 1.25x the first | met: 1.02x | MISSED: 1.43x, node 10a (4 of 1000 miss) |
| Memory in the second half is at most 1.25x the first | met: 1.03x | MISSED: 1.31x, node 388a (3 of 1000 miss) |
| An idle node has at most 32 MiB | met: 27.7 MiB | MISSED: 41.2 MiB, node 130b (65 of 1000 miss) |
| An idle node uses at most 0.1% of a core | MISSED: 0.88% | MISSED: 8.45%, node 130a (1000 of 1000 miss) |

Went alone without a cut (367; all are in problems.txt):
- 312a at 741.394 s, for 9.00 s, after long waits of 3.48 s in 6 s and 8.45 s in 60, busy (withheld) 31% (0%) and 92% (69%): 312a's silence 141.6 ms, 312a's round trip 171.4 ms, 312a's unacknowledged TCP 100.9 ms, 312b's scheduler 113.5 ms, 312b's disk 92.2 ms, 312b's silence 65.4 ms, 312b's round trip 171.8 ms, 312b's unacknowledged TCP 133.5 ms
- 315a at 67.234 s, for 10.04 s, after long waits of 2.24 s in 6 s and 8.71 s in 60, busy (withheld) 53% (5%) and 82% (52%): 315a's silence 98.8 ms, 315a's round trip 134.4 ms, 315a's unacknowledged TCP 40.4 ms, 315b's scheduler 97.1 ms, 315b's disk 34.7 ms, 315b's silence 35.5 ms, 315b's round trip 118.7 ms, 315b's unacknowledged TCP 133.3 ms

One writer, and a long wait (8; all are in problems.txt):
- 140a (kills, busy) waited 5.86 s from 597.451 s: 140a's scheduler 883.7 ms, 140a's disk 320.6 ms, 140a's silence 230.7 ms, 140a's round trip 601.8 ms, 140b's silence 964.1 ms, 140b's round trip 1.05 s
- 183a (power losses) waited 3.11 s from 589.709 s: 183a's scheduler 830.9 ms, 183a's disk 534.4 ms, 183a's silence 242.3 ms, 183a's round trip 1.09 s, 183b's silence 988.8 ms, 183b's round trip 1.11 s

Running, and gave the office no status (7; all are in problems.txt):
- 7a at 345.5 s: it did not answer in time; see `twinvol fleet status`, or raise --timeout
- 9b at 345.5 s: it did not answer in time; see `twinvol fleet status`, or raise --timeout

storm: PASS, every promise held; 300 of 500 pairs cut 40 times in 600 s, at 94970 writes/s; 68759769 writes acknowledged, 12528000 blocks read back; of 25 targets, 15 met on the whole and 12 on the worst pair
