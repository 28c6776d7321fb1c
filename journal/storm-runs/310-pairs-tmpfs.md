# 310 pairs on tmpfs

Only the report's figures were kept, and its labels were put back. Memory is in MiB.

| What happened | |
|---|---|
| Pairs checked | 310 |
| - with two writers | 29 |
| - with a lossy link | 23 |
| - diverged, and resolved | 28 |
| Splits | 13088 |
| Meetings interrupted | 520 |
| Resyncs | 11132 |
| - interrupted | 4520 |
| - blocks to send | 2215927 |
| - mean duration | 1.38 s |
| Kills | 156 |
| - in the middle of a resync | 156 |
| Power losses | 48 |
| - with writes in the cache | 41 |
| Longest from either to the next answer | 2.52 s |
| Both nodes' CPU for a write, before the storm | 1117 us |
| Reads checked under load | 289851 |
| Disk space of all nodes | 28.0 GiB |
| Latest cut or heal | 148.0 ms |

| Writes | count | p50 | p99 | max | median pair's p99 | worst pair's p99 |
|---|---|---|---|---|---|---|
| before the storm | 455336 | 21.3 ms | 4.11 s | 7.07 s | 2.55 s | 6.77 s, at 113 |
| in the pair's own resyncs | 903913 | 8.0 ms | 1.93 s | 6.52 s | 405.2 ms | 5.82 s, at 113 |
| within 2 s of a heal | 800991 | 6.1 ms | 503.2 ms | 1.51 s | 305.7 ms | 1.10 s, at 225 |
| all, with the cuts' stalls | 5511704 | 1.7 ms | 2.10 s | 7.07 s | 1.73 s | 4.49 s, at 5 |

| Kind of pair: median (worst) | pairs | p99 of all | slowest write | level |
|---|---|---|---|---|
| kills | 39 | 1.77 s (4.11 s) | 4.31 s (6.25 s) | 1.74 s (3.58 s) |
| lossy link | 17 | 1.33 s (4.49 s) | 4.03 s (7.07 s) | 1.59 s (3.20 s) |
| not cut | 9 | 1.62 s (2.45 s) | 3.63 s (4.79 s) | none (none) |
| only cut | 204 | 1.77 s (3.61 s) | 4.24 s (6.90 s) | 1.74 s (3.67 s) |
| power losses | 12 | 2.15 s (3.31 s) | 4.34 s (5.47 s) | 1.82 s (3.34 s) |
| two writers | 29 | 1.66 s (3.24 s) | 4.35 s (5.64 s) | never (never) |

| Writes/s of a pair | pairs | least | median | most | p50 before | p99 before |
|---|---|---|---|---|---|---|
| cut | 300 | 14 | 24 | 1334 | 21.8 ms | 4.11 s |
| not cut | 10 | 13 | 14 | 14 | 9.3 ms | 2.85 s |

| Idle node: median (most) | memory | its own | of a core | threads |
|---|---|---|---|---|
| new, connected | 21.8 (24.8) | 5.9 (8.8) | 0.23% (0.32%) | 9 (9) |
| new, peer unreachable | 21.8 (24.6) | 5.8 (8.6) | 0.23% (0.65%) | 9 (9) |
| after the storm | 24.5 (35.0) | 8.4 (19.1) | 0.25% (1.01%) | 9 (13) |

| Median (most) | machine's CPU | at its peak | machine's memory | node's CPU | node's memory |
|---|---|---|---|---|---|
| before the storm | 78% (78%) | 83% (83%) | 34007.0 (34007.0) | 2.2% (21.0%) | 25.0 (50.7) |
| in the storm | 60% (60%) | 81% (81%) | 37716.0 (37716.0) | 1.8% (38.0%) | 27.7 (52.4) |

| The machines' own probes | median machine | worst |
|---|---|---|
| usual round trip | 0.2 ms | 0.2 ms |
| packets lost | 0 | 0 |
| scheduler: stalls over 30 ms | 9 | 9 |
| scheduler: the longest | 1.99 s | 1.99 s |
| disk: stalls over 30 ms | 0 | 0 |
| disk: the longest | 0.0 ms | 0.0 ms |
| silence: stalls over 30 ms | 13 | 13 |
| silence: the longest | 602.8 ms | 602.8 ms |
| round trip: stalls over 30 ms | 4 | 4 |
| round trip: the longest | 312.7 ms | 312.7 ms |
| unacknowledged TCP: stalls over 30 ms | 0 | 0 |
| unacknowledged TCP: the longest | 0.0 ms | 0.0 ms |
| moments at which a split would be explained | 2.7% | 2.7% |

| Target | The whole | The worst |
|---|---|---|
| No acknowledged write is lost | met: 0 | met: 0 |
| No read is wrong | met: 0 | met: 0 |
| No request fails, and no node crashes | met: 0 | met: 0 |
| No one-writer pair diverges | met: 0 | met: 0 |
| No pair needs a full copy | met: 0 | met: 0 |
| Every pair where both wrote is held | met: 0 | met: 0 |
| Every diverged pair has whole replicas | met: 0 | met: 0 |
| No resolve moves data | met: 0 | met: 0 |
| Every pair ends level | met: 0 | met: 0 |
| No pair that was not cut splits | MISSED: 30 | MISSED: 5, at 307 (10 of 10 miss) |
| None does unless its machines stall | MISSED: 24 | MISSED: 4, at 307 (10 of 10 miss) |
| With one writer, p99 of all writes is at most 50 ms | MISSED: 2.10 s | MISSED: 4.49 s, at 5 (281 of 281 miss) |
| With one writer, none waits over 300 ms | MISSED: 7.07 s | MISSED: 7.07 s, at 5 (281 of 281 miss) |
| p99 in resyncs is at most 2x that before | met: 0.47x | met: 0.94x, at 193 |
| No write waits over 1.5 s | MISSED: 7.07 s | MISSED: 7.07 s, at 5 (309 of 310 miss) |
| Level within 30 s of the last flap | met: 3.67 s | met: 3.67 s, at 1 |
| Level for good within those 30 s | met: 3.67 s | met: 3.67 s, at 1 |
| Throughput is within 10% of the rate offered | met: 0.38% | met: 3.45%, at 263 |
| It takes at most 25% of the machine | MISSED: 62.86% | MISSED: 77.86%, before the storm (2 of 2 miss) |
| A split adds at most 4 generations to the history | MISSED: 4.08 | MISSED: 4.08, at 123a (1 of 620 miss) |
| Metadata in the second half is at most 1.25x the first | met: 1.00x | met: 1.13x, at 2b |
| Memory in the second half is at most 1.25x the first | met: 1.01x | met: 1.18x, at 183b |
| An idle node has at most 32 MiB | met: 24.7 | MISSED: 35.0, at 0a (2 of 620 miss) |
| An idle node uses at most 0.1% of a core | MISSED: 0.28% | MISSED: 1.01%, at 0a (620 of 620 miss) |
| An idle node has at most 6 threads | MISSED: 10 | MISSED: 13, at 0a (620 of 620 miss) |

storm: PASS, every promise held; 300 of 310 pairs cut 40 times in 300 s, at 15142 writes/s; 5511704 writes acknowledged, 789920 blocks read back
