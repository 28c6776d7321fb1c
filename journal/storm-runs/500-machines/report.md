# 150 of 250 pairs cut 40 times in 600 s, at 349923 writes/s

| What happened                                 |           |
| --------------------------------------------- | --------- |
| Pairs checked                                 | 250       |
| - with two writers                            | 24        |
| - with a lossy link                           | 12        |
| - diverged, and resolved                      | 14        |
| Splits                                        | 9156      |
| Meetings interrupted                          | 538       |
| Resyncs                                       | 8474      |
| - interrupted                                 | 2495      |
| - blocks to send                              | 67644901  |
| - mean duration                               | 1.23 s    |
| Kills                                         | 80        |
| - in the middle of a resync                   | 80        |
| Power losses                                  | 24        |
| - with writes in the cache                    | 22        |
| Longest from either to the next answer        | 2.41 s    |
| Both nodes' CPU for a write, before the storm | 378 us    |
| Reads checked under load                      | 13328593  |
| Disk space of all nodes                       | 334.4 GiB |
| Latest cut or heal                            | 138.4 ms  |

| Writes                     | count     | p50     | p99      | max      | median pair's p99 | worst pair's p99   |
| -------------------------- | --------- | ------- | -------- | -------- | ----------------- | ------------------ |
| before the storm           | 20998035  | 4.7 ms  | 32.1 ms  | 594.0 ms | 17.5 ms           | 481.9 ms, pair 70  |
| in the pair's own resyncs  | 16113118  | 14.1 ms | 492.4 ms | 1.76 s   | 29.5 ms           | 1.52 s, pair 130   |
| within 2 s of a heal       | 22306700  | 6.1 ms  | 79.8 ms  | 1.28 s   | 27.6 ms           | 846.3 ms, pair 130 |
| all, with the cuts' stalls | 253347240 | 3.8 ms  | 42.6 ms  | 1.76 s   | 20.0 ms           | 943.1 ms, pair 130 |

| Kind of pair: median (worst) | pairs | p99 of all         | slowest write       | level            |
| ---------------------------- | ----- | ------------------ | ------------------- | ---------------- |
| kills                        | 17    | 19.1 ms (35.0 ms)  | 93.4 ms (282.7 ms)  | 2.24 s (3.72 s)  |
| lossy link                   | 9     | 18.7 ms (23.2 ms)  | 109.1 ms (183.2 ms) | 2.24 s (4.38 s)  |
| not cut                      | 81    | 17.1 ms (45.4 ms)  | 111.2 ms (418.8 ms) | none (none)      |
| only cut                     | 90    | 20.0 ms (48.5 ms)  | 111.5 ms (309.8 ms) | 2.39 s (5.72 s)  |
| power losses                 | 6     | 22.2 ms (25.3 ms)  | 112.1 ms (155.0 ms) | 1.47 s (4.79 s)  |
| two writers                  | 22    | 22.2 ms (32.1 ms)  | 710.7 ms (738.4 ms) | never (never)    |
| kills, busy                  | 3     | 47.5 ms (666.8 ms) | 160.7 ms (1.27 s)   | 5.45 s (9.42 s)  |
| not cut, busy                | 9     | 34.3 ms (36.6 ms)  | 122.5 ms (179.2 ms) | none (none)      |
| only cut, busy               | 11    | 61.6 ms (943.1 ms) | 248.8 ms (1.76 s)   | 6.08 s (10.86 s) |
| two writers, busy            | 2     | 67.1 ms (67.1 ms)  | 762.4 ms (762.4 ms) | never (never)    |

| Writes/s of a pair      | pairs | least | median | most | p50 before | p99 before |
| ----------------------- | ----- | ----- | ------ | ---- | ---------- | ---------- |
| cut, offered 1000/s     | 135   | 993   | 1000   | 1003 | 3.8 ms     | 21.3 ms    |
| not cut, offered 1000/s | 90    | 997   | 1000   | 1003 | 4.0 ms     | 20.8 ms    |
| cut, offered 5000/s     | 15    | 4993  | 5000   | 5006 | 7.9 ms     | 47.5 ms    |
| not cut, offered 5000/s | 10    | 4998  | 5001   | 5003 | 7.1 ms     | 32.8 ms    |

| Idle node: median (most) | memory              | its own             | of a core     | threads |
| ------------------------ | ------------------- | ------------------- | ------------- | ------- |
| new, connected           | 23.0 MiB (25.2 MiB) | 6.0 MiB (8.1 MiB)   | 0.46% (1.06%) | 10 (10) |
| new, peer unreachable    | 23.0 MiB (25.1 MiB) | 6.0 MiB (8.1 MiB)   | 0.40% (0.67%) | 10 (10) |
| after the storm          | 35.7 MiB (47.3 MiB) | 18.4 MiB (29.8 MiB) | 1.08% (3.83%) | 15 (20) |

| Median (most)    | machine's CPU | at its peak | machine's memory       | node's CPU    | node's memory       |
| ---------------- | ------------- | ----------- | ---------------------- | ------------- | ------------------- |
| before the storm | 72% (100%)    | 83% (100%)  | 246.0 MiB (584.0 MiB)  | 26.6% (38.6%) | 35.3 MiB (54.6 MiB) |
| in the storm     | 61% (100%)    | 92% (100%)  | 263.0 MiB (1106.0 MiB) | 24.2% (47.0%) | 41.7 MiB (70.8 MiB) |

| The machines' own probes                    | median machine | worst    |
| ------------------------------------------- | -------------- | -------- |
| usual round trip                            | 1.6 ms         | 2.5 ms   |
| packets lost                                | 0              | 0        |
| scheduler: stalls over 30 ms                | 1              | 90       |
| scheduler: the longest                      | 42.1 ms        | 171.0 ms |
| disk: stalls over 30 ms                     | 2              | 31       |
| disk: the longest                           | 44.5 ms        | 164.6 ms |
| silence: stalls over 30 ms                  | 6              | 150      |
| silence: the longest                        | 96.6 ms        | 171.1 ms |
| round trip: stalls over 30 ms               | 8              | 200      |
| round trip: the longest                     | 78.9 ms        | 183.7 ms |
| unacknowledged TCP: stalls over 30 ms       | 0              | 240      |
| unacknowledged TCP: the longest             | 0.0 ms         | 123.3 ms |
| moments at which a split would be explained | 2.8%           | 8.9%     |

| Target                                                 | The whole        | The worst                                    |
| ------------------------------------------------------ | ---------------- | -------------------------------------------- |
| No acknowledged write is lost                          | met: 0           | met: 0                                       |
| No read is wrong                                       | met: 0           | met: 0                                       |
| No request fails, and no node crashes                  | met: 0           | met: 0                                       |
| No one-writer pair diverges                            | met: 0           | met: 0                                       |
| No pair needs a full copy                              | met: 0           | met: 0                                       |
| Every pair where both wrote is held                    | met: 0           | met: 0                                       |
| Every diverged pair has whole replicas                 | met: 0           | met: 0                                       |
| No resolve moves data                                  | met: 0           | met: 0                                       |
| Every pair ends level                                  | met: 0           | met: 0                                       |
| No pair that was not cut splits                        | MISSED: 501      | MISSED: 22, pair 224 (88 of 100 miss)        |
| None does unless its machines stall                    | MISSED: 1        | MISSED: 1, pair 164 (1 of 100 miss)          |
| With one writer, p99 of all writes is at most 50 ms    | met: 40.8 ms     | MISSED: 943.1 ms, pair 130 (8 of 226 miss)   |
| With one writer, none waits over 300 ms                | MISSED: 1.76 s   | MISSED: 1.76 s, pair 130 (8 of 226 miss)     |
| p99 in resyncs is at most 2x that before               | MISSED: 15.32x   | MISSED: 14.36x, pair 130 (77 of 209 miss)    |
| No write waits over 1.5 s                              | MISSED: 1.76 s   | MISSED: 1.76 s, pair 130 (1 of 250 miss)     |
| Level within 30 s of the last flap                     | met: 10.86 s     | met: 10.86 s, pair 120                       |
| Level for good within those 30 s                       | MISSED: 60.07 s  | MISSED: 60.07 s, pair 34 (16 of 136 miss)    |
| Throughput is within 10% of the rate offered           | met: 0.02%       | met: 0.75%, pair 83                          |
| A split adds at most 4 generations to the history      | MISSED: 4.27     | MISSED: 4.27, node 57a (2 of 500 miss)       |
| Metadata in the second half is at most 1.25x the first | met: 1.05x       | MISSED: 1.42x, node 90b (3 of 500 miss)      |
| Memory in the second half is at most 1.25x the first   | met: 1.02x       | MISSED: 1.28x, node 10b (1 of 500 miss)      |
| An idle node has at most 32 MiB                        | MISSED: 35.7 MiB | MISSED: 47.3 MiB, node 90b (456 of 500 miss) |
| An idle node uses at most 0.1% of a core               | MISSED: 1.24%    | MISSED: 3.83%, node 30b (500 of 500 miss)    |
| An idle node has at most 6 threads                     | MISSED: 15       | MISSED: 20, node 138b (500 of 500 miss)      |

Went alone without a cut (502; all are in problems.txt):
- 164a at 35.844 s, for 103.0 ms: NOT EXPLAINED by no stall
- 150a at 349.830 s, for 49.0 ms: 150a's unacknowledged TCP 41.2 ms, 150b's silence 43.1 ms, 150b's round trip 47.3 ms, 150b's unacknowledged TCP 50.4 ms
- 150a at 362.375 s, for 50.0 ms: 150a's unacknowledged TCP 40.6 ms, 150b's silence 59.5 ms, 150b's round trip 61.8 ms, 150b's unacknowledged TCP 60.6 ms
- 150a at 381.670 s, for 68.0 ms: 150a's unacknowledged TCP 30.7 ms, 150b's silence 70.1 ms, 150b's round trip 72.5 ms
- 150a at 566.676 s, for 57.0 ms: 150a's unacknowledged TCP 41.0 ms, 150b's silence 50.2 ms, 150b's round trip 53.6 ms, 150b's unacknowledged TCP 50.8 ms
- 151b at 638.217 s, for 20.0 ms: 151a's silence 33.0 ms, 151a's round trip 33.9 ms, 151a's unacknowledged TCP 30.4 ms, 151b's round trip 33.8 ms, 151b's unacknowledged TCP 40.3 ms
- 152a at 71.179 s, for 17.0 ms: 152a's unacknowledged TCP 30.2 ms, 152b's silence 33.9 ms, 152b's round trip 35.1 ms, 152b's unacknowledged TCP 30.2 ms
- 152a at 99.779 s, for 17.0 ms: 152a's silence 17.0 ms, 152a's round trip 19.2 ms, 152a's unacknowledged TCP 20.1 ms, 152b's round trip 22.7 ms
- 152a at 153.404 s, for 14.0 ms: 152a's silence 21.6 ms, 152a's round trip 27.2 ms, 152a's unacknowledged TCP 20.1 ms, 152b's round trip 23.0 ms, 152b's unacknowledged TCP 30.9 ms
- 152a at 586.799 s, for 89.0 ms: 152a's silence 102.0 ms, 152a's unacknowledged TCP 30.3 ms, 152b's scheduler 102.5 ms, 152b's silence 102.1 ms, 152b's round trip 106.1 ms
- 152a at 634.588 s, for 37.0 ms: 152a's silence 40.9 ms, 152a's unacknowledged TCP 20.1 ms, 152b's scheduler 41.0 ms, 152b's silence 43.9 ms, 152b's round trip 50.9 ms
- 153a at 149.328 s, for 72.0 ms: 153a's round trip 66.9 ms, 153a's unacknowledged TCP 20.2 ms, 153b's scheduler 33.9 ms, 153b's disk 43.9 ms, 153b's silence 36.8 ms, 153b's round trip 77.9 ms, 153b's unacknowledged TCP 65.3 ms
- 153a at 344.073 s, for 37.0 ms: 153a's silence 48.0 ms, 153a's unacknowledged TCP 30.2 ms, 153b's scheduler 47.6 ms, 153b's silence 49.8 ms, 153b's round trip 51.6 ms
- 153a at 389.427 s, for 33.0 ms: 153a's silence 20.4 ms, 153a's round trip 22.1 ms, 153a's unacknowledged TCP 20.1 ms, 153b's scheduler 20.5 ms, 153b's disk 37.4 ms, 153b's silence 38.6 ms, 153b's round trip 41.7 ms
- 153a at 409.470 s, for 91.0 ms: 153a's silence 98.3 ms, 153a's unacknowledged TCP 40.7 ms, 153b's scheduler 98.5 ms, 153b's silence 101.3 ms, 153b's round trip 104.5 ms
- 153a at 468.868 s, for 97.0 ms: 153a's silence 101.8 ms, 153a's unacknowledged TCP 30.2 ms, 153b's scheduler 101.0 ms, 153b's silence 101.2 ms, 153b's round trip 105.2 ms
- 154b at 247.213 s, for 28.0 ms: 154a's silence 36.9 ms, 154a's round trip 39.0 ms, 154a's unacknowledged TCP 42.9 ms, 154b's unacknowledged TCP 41.1 ms
- 154b at 568.353 s, for 23.0 ms: 154a's disk 24.0 ms, 154a's silence 19.3 ms, 154a's round trip 37.0 ms, 154a's unacknowledged TCP 26.0 ms, 154b's round trip 32.8 ms, 154b's unacknowledged TCP 20.2 ms
- 155a at 87.787 s, for 59.0 ms: 155a's round trip 59.8 ms, 155a's unacknowledged TCP 20.1 ms, 155b's silence 28.5 ms, 155b's round trip 58.5 ms, 155b's unacknowledged TCP 50.8 ms
- 155a at 400.663 s, for 65.0 ms: 155a's round trip 55.0 ms, 155a's unacknowledged TCP 30.5 ms, 155b's silence 57.1 ms, 155b's round trip 71.8 ms, 155b's unacknowledged TCP 70.8 ms

One writer, and a long wait (8; all are in problems.txt):
- 130b (only cut) waited 1.76 s from 295.200 s: 130b's scheduler 20.6 ms, 130b's silence 21.6 ms, 130b's round trip 24.4 ms
- 70b (kills) waited 1.27 s from 226.119 s: no stall
- 30a (only cut) waited 470.0 ms from 103.602 s: 30b's round trip 23.6 ms
- 80a (only cut) waited 422.4 ms from 673.862 s: no stall
- 208b (not cut) waited 418.8 ms from 439.463 s: 208a's silence 74.4 ms, 208a's round trip 67.4 ms, 208a's unacknowledged TCP 91.1 ms, 208b's scheduler 54.6 ms, 208b's disk 46.5 ms, 208b's silence 87.4 ms, 208b's round trip 118.8 ms, 208b's unacknowledged TCP 74.6 ms
- 50a (only cut) waited 367.2 ms from 398.529 s: 50a's silence 54.1 ms, 50a's round trip 42.2 ms, 50b's scheduler 53.9 ms, 50b's disk 59.6 ms, 50b's silence 53.7 ms, 50b's round trip 61.7 ms
- 20a (only cut) waited 323.3 ms from 343.279 s: 20a's scheduler 95.8 ms, 20a's silence 98.7 ms, 20a's round trip 99.5 ms, 20b's silence 95.7 ms
- 139b (only cut) waited 309.8 ms from 423.097 s: 139a's silence 95.9 ms, 139b's scheduler 97.3 ms, 139b's silence 100.8 ms, 139b's round trip 103.3 ms

storm: PASS, every promise held; 150 of 250 pairs cut 40 times in 600 s, at 349923 writes/s; 253347240 writes acknowledged, 46320000 blocks read back; of 24 targets, 14 met on the whole and 11 on the worst pair
