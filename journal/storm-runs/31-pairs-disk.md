# 30 of 31 pairs cut 40 times in 300 s, at 1521 writes/s

| What happened                                 |          |
| --------------------------------------------- | -------- |
| Pairs checked                                 | 31       |
| - with two writers                            | 4        |
| - with a lossy link                           | 2        |
| - diverged, and resolved                      | 3        |
| Splits                                        | 1209     |
| Meetings interrupted                          | 8        |
| Resyncs                                       | 1091     |
| - interrupted                                 | 299      |
| - blocks to send                              | 188596   |
| - mean duration                               | 532.1 ms |
| Kills                                         | 20       |
| - in the middle of a resync                   | 20       |
| Power losses                                  | 8        |
| - with writes in the cache                    | 8        |
| Longest from either to the next answer        | 1.92 s   |
| Both nodes' CPU for a write, before the storm | 2157 us  |
| Reads checked under load                      | 28997    |
| Disk space of all nodes                       | 2.9 GiB  |
| Latest cut or heal                            | 58.1 ms  |

| Writes                     | count  | p50    | p99     | max      | median pair's p99 | worst pair's p99 |
| -------------------------- | ------ | ------ | ------- | -------- | ----------------- | ---------------- |
| before the storm           | 46205  | 1.5 ms | 4.3 ms  | 35.6 ms  | 4.3 ms            | 5.9 ms, pair 26  |
| in the pair's own resyncs  | 28363  | 3.3 ms | 24.3 ms | 72.5 ms  | 24.3 ms           | 46.4 ms, pair 27 |
| within 2 s of a heal       | 80730  | 2.4 ms | 17.1 ms | 93.0 ms  | 16.8 ms           | 26.4 ms, pair 13 |
| all, with the cuts' stalls | 553659 | 1.4 ms | 14.7 ms | 699.6 ms | 15.7 ms           | 36.6 ms, pair 24 |

| Kind of pair: median (worst) | pairs | p99 of all        | slowest write       | level               |
| ---------------------------- | ----- | ----------------- | ------------------- | ------------------- |
| kills                        | 5     | 14.1 ms (24.8 ms) | 67.8 ms (79.7 ms)   | 508.5 ms (1.40 s)   |
| lossy link                   | 2     | 19.1 ms (19.1 ms) | 56.4 ms (56.4 ms)   | 833.5 ms (833.5 ms) |
| only cut                     | 18    | 15.7 ms (22.2 ms) | 57.8 ms (85.0 ms)   | 443.5 ms (1.20 s)   |
| power losses                 | 2     | 13.8 ms (13.8 ms) | 72.5 ms (72.5 ms)   | 1.04 s (1.04 s)     |
| two writers                  | 4     | 33.6 ms (36.6 ms) | 692.1 ms (699.6 ms) | never (never)       |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
| ------------------ | ----- | ----- | ------ | ---- | ---------- | ---------- |
| cut                | 30    | 18    | 32     | 273  | 1.5 ms     | 4.3 ms     |
| not cut            | 1     | 18    | 18     | 18   | 1.6 ms     | 3.7 ms     |

| Idle node: median (most) | memory              | its own            | of a core     | threads |
| ------------------------ | ------------------- | ------------------ | ------------- | ------- |
| new, connected           | 21.5 MiB (22.2 MiB) | 5.8 MiB (6.4 MiB)  | 0.27% (0.35%) | 9 (9)   |
| new, peer unreachable    | 21.4 MiB (22.1 MiB) | 5.8 MiB (6.3 MiB)  | 0.22% (0.45%) | 9 (9)   |
| after the storm          | 24.6 MiB (27.5 MiB) | 8.5 MiB (11.7 MiB) | 0.44% (0.66%) | 9 (14)  |

| Median (most)    | machine's CPU | at its peak | machine's memory          | node's CPU   | node's memory       |
| ---------------- | ------------- | ----------- | ------------------------- | ------------ | ------------------- |
| before the storm | 63% (63%)     | 78% (78%)   | 16680.0 MiB (16680.0 MiB) | 3.8% (31.3%) | 23.3 MiB (25.4 MiB) |
| in the storm     | 62% (62%)     | 99% (99%)   | 21044.0 MiB (21044.0 MiB) | 3.1% (28.0%) | 28.4 MiB (32.9 MiB) |

| The machines' own probes                    | median machine | worst   |
| ------------------------------------------- | -------------- | ------- |
| usual round trip                            | 0.2 ms         | 0.2 ms  |
| packets lost                                | 0              | 0       |
| scheduler: stalls over 30 ms                | 0              | 0       |
| scheduler: the longest                      | 25.7 ms        | 25.7 ms |
| disk: stalls over 30 ms                     | 3              | 3       |
| disk: the longest                           | 48.1 ms        | 48.1 ms |
| silence: stalls over 30 ms                  | 0              | 0       |
| silence: the longest                        | 25.7 ms        | 25.7 ms |
| round trip: stalls over 30 ms               | 0              | 0       |
| round trip: the longest                     | 15.5 ms        | 15.5 ms |
| unacknowledged TCP: stalls over 30 ms       | 0              | 0       |
| unacknowledged TCP: the longest             | 0.0 ms         | 0.0 ms  |
| moments at which a split would be explained | 0.1%           | 0.1%    |

| Target                                                 | The whole      | The worst                                      |
| ------------------------------------------------------ | -------------- | ---------------------------------------------- |
| No acknowledged write is lost                          | met: 0         | met: 0                                         |
| No read is wrong                                       | met: 0         | met: 0                                         |
| No request fails, and no node crashes                  | met: 0         | met: 0                                         |
| No one-writer pair diverges                            | met: 0         | met: 0                                         |
| No pair needs a full copy                              | met: 0         | met: 0                                         |
| Every pair where both wrote is held                    | met: 0         | met: 0                                         |
| Every diverged pair has whole replicas                 | met: 0         | met: 0                                         |
| No resolve moves data                                  | met: 0         | met: 0                                         |
| Every pair ends level                                  | met: 0         | met: 0                                         |
| No pair that was not cut splits                        | met: 0         | met: 0                                         |
| None does unless its machines stall                    | met: 0         | met: 0                                         |
| With one writer, p99 of all writes is at most 50 ms    | met: 13.8 ms   | met: 24.8 ms, pair 28                          |
| With one writer, none waits over 300 ms                | met: 85.0 ms   | met: 85.0 ms, pair 8                           |
| p99 in resyncs is at most 2x that before               | MISSED: 5.66x  | MISSED: 11.81x, pair 28 (27 of 27 miss)        |
| No write waits over 1.5 s                              | met: 699.6 ms  | met: 699.6 ms, pair 2                          |
| Level within 30 s of the last flap                     | met: 1.40 s    | met: 1.40 s, pair 0                            |
| Level for good within those 30 s                       | met: 1.40 s    | met: 1.40 s, pair 0                            |
| Throughput is within 10% of the rate offered           | met: 0.00%     | met: 2.07%, pair 24                            |
| It takes at most 25% of the machine                    | MISSED: 62.92% | MISSED: 62.91%, before the storm (2 of 2 miss) |
| A split adds at most 4 generations to the history      | met: 3.88      | met: 3.88, node 24b                            |
| Metadata in the second half is at most 1.25x the first | met: 1.00x     | met: 1.05x, node 0a                            |
| Memory in the second half is at most 1.25x the first   | met: 1.04x     | met: 1.19x, node 7a                            |
| An idle node has at most 32 MiB                        | met: 24.5 MiB  | met: 27.5 MiB, node 0b                         |
| An idle node uses at most 0.1% of a core               | MISSED: 0.45%  | MISSED: 0.66%, node 1b (62 of 62 miss)         |
| An idle node has at most 6 threads                     | MISSED: 10     | MISSED: 14, node 14b (62 of 62 miss)           |

storm: PASS, every promise held; 30 of 31 pairs cut 40 times in 300 s, at 1521 writes/s; 553659 writes acknowledged, 77072 blocks read back; of 25 targets, 21 met on the whole and 21 on the worst pair
