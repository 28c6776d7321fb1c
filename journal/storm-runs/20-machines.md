# 6 of 10 pairs cut 10 times in 150 s, at 13965 writes/s

| What happened                                 |          |
| --------------------------------------------- | -------- |
| Pairs checked                                 | 10       |
| - with two writers                            | 2        |
| - with a lossy link                           | 1        |
| - diverged, and resolved                      | 1        |
| Splits                                        | 194      |
| Meetings interrupted                          | 11       |
| Resyncs                                       | 182      |
| - interrupted                                 | 32       |
| - blocks to send                              | 875793   |
| - mean duration                               | 708.8 ms |
| Kills                                         | 4        |
| - in the middle of a resync                   | 4        |
| Power losses                                  | 4        |
| - with writes in the cache                    | 4        |
| Longest from either to the next answer        | 2.37 s   |
| Both nodes' CPU for a write, before the storm | 376 us   |
| Reads checked under load                      | 171904   |
| Disk space of all nodes                       | 12.3 GiB |
| Latest cut or heal                            | 38.2 ms  |

| Writes                     | count   | p50     | p99      | max      | median pair's p99 | worst pair's p99 |
| -------------------------- | ------- | ------- | -------- | -------- | ----------------- | ---------------- |
| before the storm           | 559578  | 4.5 ms  | 32.1 ms  | 102.6 ms | 18.3 ms           | 49.6 ms, pair 0  |
| in the pair's own resyncs  | 302055  | 20.0 ms | 211.6 ms | 363.0 ms | 32.1 ms           | 240.9 ms, pair 0 |
| within 2 s of a heal       | 210505  | 5.9 ms  | 50.6 ms  | 100.1 ms | 28.2 ms           | 58.9 ms, pair 0  |
| all, with the cuts' stalls | 3267936 | 3.8 ms  | 71.6 ms  | 710.8 ms | 22.7 ms           | 143.3 ms, pair 0 |

| Kind of pair: median (worst) | pairs | p99 of all          | slowest write       | level               |
| ---------------------------- | ----- | ------------------- | ------------------- | ------------------- |
| lossy link                   | 1     | 22.7 ms (22.7 ms)   | 123.6 ms (123.6 ms) | 874.0 ms (874.0 ms) |
| not cut                      | 3     | 17.1 ms (19.1 ms)   | 100.1 ms (115.8 ms) | 0.0 ms (0.0 ms)     |
| only cut                     | 2     | 23.2 ms (23.2 ms)   | 156.9 ms (156.9 ms) | 37.52 s (37.52 s)   |
| power losses                 | 1     | 35.0 ms (35.0 ms)   | 110.7 ms (110.7 ms) | 1.87 s (1.87 s)     |
| two writers                  | 2     | 24.8 ms (24.8 ms)   | 710.8 ms (710.8 ms) | never (never)       |
| kills, busy                  | 1     | 143.3 ms (143.3 ms) | 363.0 ms (363.0 ms) | 10.02 s (10.02 s)   |

| Writes/s of a pair      | pairs | least | median | most | p50 before | p99 before |
| ----------------------- | ----- | ----- | ------ | ---- | ---------- | ---------- |
| cut, offered 1000/s     | 5     | 993   | 999    | 1002 | 3.8 ms     | 21.8 ms    |
| not cut, offered 1000/s | 4     | 998   | 1000   | 1005 | 3.8 ms     | 17.1 ms    |
| cut, offered 5000/s     | 1     | 4972  | 4972   | 4972 | 6.3 ms     | 49.6 ms    |

| Idle node: median (most) | memory              | of a core     | threads |
| ------------------------ | ------------------- | ------------- | ------- |
| new, connected           | 22.3 MiB (24.2 MiB) | 0.48% (0.61%) | 10 (10) |
| new, peer unreachable    | 22.5 MiB (24.4 MiB) | 0.53% (0.70%) | 10 (10) |
| after the storm          | 32.9 MiB (44.2 MiB) | 1.11% (2.79%) | 15 (19) |

| Median (most)    | machine's CPU | at its peak | machine's memory      | node's CPU    | node's memory       |
| ---------------- | ------------- | ----------- | --------------------- | ------------- | ------------------- |
| before the storm | 70% (100%)    | 87% (100%)  | 271.0 MiB (580.0 MiB) | 25.9% (35.8%) | 35.3 MiB (44.5 MiB) |
| in the storm     | 62% (97%)     | 92% (100%)  | 280.0 MiB (917.0 MiB) | 23.0% (42.9%) | 40.5 MiB (53.9 MiB) |

| The machines' own probes              | median machine | worst    |
| ------------------------------------- | -------------- | -------- |
| usual round trip                      | 1.9 ms         | 2.3 ms   |
| packets lost                          | 0              | 0        |
| scheduler: stalls over 30 ms          | 0              | 9        |
| scheduler: the longest                | 21.1 ms        | 108.8 ms |
| disk: stalls over 30 ms               | 0              | 3        |
| disk: the longest                     | 27.7 ms        | 75.5 ms  |
| silence: stalls over 30 ms            | 2              | 13       |
| silence: the longest                  | 46.7 ms        | 106.3 ms |
| round trip: stalls over 30 ms         | 3              | 23       |
| round trip: the longest               | 47.9 ms        | 116.5 ms |
| unacknowledged TCP: stalls over 30 ms | 0              | 0        |
| unacknowledged TCP: the longest       | 0.0 ms         | 0.0 ms   |

| Target                                                 | The whole        | The worst                                 |
| ------------------------------------------------------ | ---------------- | ----------------------------------------- |
| No acknowledged write is lost                          | met: 0           | met: 0                                    |
| No read is wrong                                       | met: 0           | met: 0                                    |
| No request fails, and no node crashes                  | met: 0           | met: 0                                    |
| No one-writer pair diverges                            | met: 0           | met: 0                                    |
| No pair needs a full copy                              | met: 0           | met: 0                                    |
| Every pair where both wrote is held                    | met: 0           | met: 0                                    |
| Every diverged pair has whole replicas                 | met: 0           | met: 0                                    |
| No resolve moves data                                  | met: 0           | met: 0                                    |
| Every pair ends level                                  | met: 0           | met: 0                                    |
| No pair that was not cut splits                        | MISSED: 1        | MISSED: 1, pair 6 (1 of 4 miss)           |
| None does unless its machines stall                    | met: 0           | met: 0                                    |
| With one writer, p99 of all writes is at most 50 ms    | MISSED: 81.6 ms  | MISSED: 143.3 ms, pair 0 (1 of 8 miss)    |
| With one writer, none waits over 300 ms                | MISSED: 363.0 ms | MISSED: 363.0 ms, pair 0 (1 of 8 miss)    |
| p99 in resyncs is at most 2x that before               | MISSED: 6.58x    | MISSED: 4.86x, pair 0 (1 of 5 miss)       |
| No write waits over 1.5 s                              | met: 710.8 ms    | met: 710.8 ms, pair 2                     |
| Level within 30 s of the last flap                     | MISSED: 37.52 s  | MISSED: 37.52 s, pair 1 (1 of 5 miss)     |
| Throughput is within 10% of the rate offered           | met: 0.25%       | met: 0.73%, pair 3                        |
| A split adds at most 4 generations to the history      | met: 3.55        | met: 3.55, node 2b                        |
| Metadata in the second half is at most 1.25x the first | met: 1.11x       | MISSED: 1.44x, node 0b (4 of 20 miss)     |
| Memory in the second half is at most 1.25x the first   | met: 1.01x       | met: 1.09x, node 5b                       |
| An idle node has at most 32 MiB                        | MISSED: 34.2 MiB | MISSED: 44.2 MiB, node 0b (15 of 20 miss) |
| An idle node uses at most 0.1% of a core               | MISSED: 1.20%    | MISSED: 2.79%, node 0a (20 of 20 miss)    |
| An idle node has at most 6 threads                     | MISSED: 14       | MISSED: 19, node 3b (20 of 20 miss)       |

Went alone without a cut (1; all are in problems.txt):
- 6a at 217.229 s, for 14.0 ms: 6a's round trip 32.2 ms, 6b's silence 25.9 ms, 6b's round trip 36.1 ms

One writer, and a long wait (1; all are in problems.txt):
- 0a (kills) waited 363.0 ms from 132.215 s: no stall

storm: PASS, every promise held; 6 of 10 pairs cut 10 times in 150 s, at 13965 writes/s; 3267936 writes acknowledged, 1920000 blocks read back; of 23 targets, 15 met on the whole and 14 on the worst pair
