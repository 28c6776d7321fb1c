# 310 pairs on disk

Only the report's figures were kept, and its labels were put back. Memory is in MiB.

| What happened | |
|---|---|
| Pairs checked | 310 |
| - with two writers | 29 |
| - with a lossy link | 23 |
| - diverged, and resolved | 28 |
| Splits | 10546 |
| Meetings interrupted | 2833 |
| Resyncs | 8101 |
| - interrupted | 4105 |
| - blocks to send | 139274 |
| - mean duration | 1.44 s |
| Kills | 156 |
| - in the middle of a resync | 156 |
| Power losses | 48 |
| - with writes in the cache | 29 |
| Longest from either to the next answer | 5.87 s |
| Both nodes' CPU for a write, before the storm | 7558 us |
| Reads checked under load | 13010 |
| Disk space of all nodes | 18.3 GiB |
| Latest cut or heal | 183.2 ms |

| Writes | count | p50 | p99 | max | median pair's p99 | worst pair's p99 |
|---|---|---|---|---|---|---|
| before the storm | 30068 | 3.1 ms | 652.6 ms | 1.26 s | 624.9 ms | 1.25 s, at 279 |
| in the pair's own resyncs | 34040 | 743.1 ms | 1.42 s | 1.93 s | 1.38 s | 1.89 s, at 149 |
| within 2 s of a heal | 59179 | 598.4 ms | 1.36 s | 1.93 s | 1.36 s | 1.89 s, at 149 |
| all, with the cuts' stalls | 244053 | 262.7 ms | 1.31 s | 2.53 s | 1.28 s | 2.06 s, at 188 |

| Kind of pair: median (worst) | pairs | p99 of all | slowest write | level |
|---|---|---|---|---|
| kills | 39 | 1.33 s (1.77 s) | 1.70 s (2.53 s) | 1.29 s (4.52 s) |
| lossy link | 17 | 1.33 s (1.73 s) | 1.61 s (2.32 s) | 1.31 s (3.52 s) |
| not cut | 9 | 810.4 ms (943.1 ms) | 1.10 s (1.19 s) | none (none) |
| only cut | 204 | 1.31 s (2.06 s) | 1.61 s (2.50 s) | 1.26 s (1.96 s) |
| power losses | 12 | 71.6 ms (156.2 ms) | 151.0 ms (510.9 ms) | 113.1 ms (153.1 ms) |
| two writers | 29 | 1.31 s (1.69 s) | 1.71 s (2.28 s) | never (never) |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
|---|---|---|---|---|---|---|
| cut | 300 | 1 | 2 | 126 | 3.1 ms | 652.6 ms |
| not cut | 10 | 1 | 1 | 1 | 3.3 ms | 727.2 ms |

| Idle node: median (most) | memory | its own | of a core | threads |
|---|---|---|---|---|
| new, connected | 21.7 (23.9) | 5.7 (8.0) | 0.20% (0.28%) | 9 (12) |
| new, peer unreachable | 21.7 (24.0) | 5.7 (8.0) | 0.17% (0.20%) | 10 (10) |
| after the storm | 23.4 (31.5) | 7.2 (15.1) | 0.28% (1.00%) | 9 (18) |

| Median (most) | machine's CPU | at its peak | machine's memory | node's CPU | node's memory |
|---|---|---|---|---|---|
| before the storm | 44% (44%) | 76% (76%) | 6761.0 (6761.0) | 1.7% (10.4%) | 22.2 (26.2) |
| in the storm | 65% (65%) | 81% (81%) | 8816.0 (8816.0) | 2.1% (6.9%) | 25.6 (35.7) |

| The machines' own probes | median machine | worst |
|---|---|---|
| usual round trip | 0.2 ms | 0.2 ms |
| packets lost | 0 | 0 |
| scheduler: stalls over 30 ms | 1 | 1 |
| scheduler: the longest | 39.3 ms | 39.3 ms |
| disk: stalls over 30 ms | 200 | 200 |
| disk: the longest | 675.2 ms | 675.2 ms |
| silence: stalls over 30 ms | 2 | 2 |
| silence: the longest | 39.1 ms | 39.1 ms |
| round trip: stalls over 30 ms | 0 | 0 |
| round trip: the longest | 26.7 ms | 26.7 ms |
| unacknowledged TCP: stalls over 30 ms | 0 | 0 |
| unacknowledged TCP: the longest | 0.0 ms | 0.0 ms |
| moments at which a split would be explained | 43.1% | 43.1% |

| Target | The whole | The worst |
|---|---|---|
| No acknowledged write is lost | met: 0 | met: 0 |
| No read is wrong | met: 0 | met: 0 |
| No request fails, and no node crashes | MISSED: 2 | MISSED: 1, at 287a (2 of 620 miss) |
| No one-writer pair diverges | met: 0 | met: 0 |
| No pair needs a full copy | met: 0 | met: 0 |
| Every pair where both wrote is held | met: 0 | met: 0 |
| Every diverged pair has whole replicas | met: 0 | met: 0 |
| No resolve moves data | met: 0 | met: 0 |
| Every pair ends level | met: 0 | met: 0 |
| No pair that was not cut splits | met: 0 | met: 0 |
| None does unless its machines stall | met: 0 | met: 0 |
| With one writer, p99 of all writes is at most 50 ms | MISSED: 1.31 s | MISSED: 2.06 s, at 188 (281 of 281 miss) |
| With one writer, none waits over 300 ms | MISSED: 2.53 s | MISSED: 2.53 s, at 49 (272 of 281 miss) |
| p99 in resyncs is at most 2x that before | MISSED: 2.18x | MISSED: 4.46x, at 3 (40 of 49 miss) |
| No write waits over 1.5 s | MISSED: 2.53 s | MISSED: 2.53 s, at 49 (190 of 310 miss) |
| Level within 30 s of the last flap | met: 4.52 s | met: 4.52 s, at 0 |
| Level for good within those 30 s | met: 20.59 s | met: 20.59 s, at 283 |
| Throughput is within 10% of the rate offered | met: 0.98% | MISSED: 17.19%, at 166 (10 of 310 miss) |
| It takes at most 25% of the machine | MISSED: 62.75% | MISSED: 64.68%, in the storm (2 of 2 miss) |
| A split adds at most 4 generations to the history | MISSED: 4.85 | MISSED: 4.85, at 13b (25 of 620 miss) |
| Metadata in the second half is at most 1.25x the first | met: 1.01x | met: 1.09x, at 273a |
| Memory in the second half is at most 1.25x the first | met: 1.04x | met: 1.24x, at 238a |
| An idle node has at most 32 MiB | met: 23.6 | met: 31.5, at 0a |
| An idle node uses at most 0.1% of a core | MISSED: 0.30% | MISSED: 1.00%, at 3a (620 of 620 miss) |
| An idle node has at most 6 threads | MISSED: 10 | MISSED: 18, at 70b (620 of 620 miss) |

- 243a: FailedRequest: at 56.87 s, the connection failed: failed to fill whole buffer
- 287a: FailedRequest: at 111.93 s, the connection failed: failed to fill whole buffer

storm: FAIL, 2 breach(es) of a promise; 300 of 310 pairs cut 40 times in 120 s, at 1485 writes/s; 244053 writes acknowledged, 386176 blocks read back
