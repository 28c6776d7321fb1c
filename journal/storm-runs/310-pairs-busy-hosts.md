# Two full storms on busy hosts

The plain release build of ff637c7d: 310 pairs on 32 cores and tmpfs, with 15,200 writes a second and all 40 flaps. Nothing was lost or misread, no request failed, and no pair with one writer diverged.

| | First | Second |
|---|---|---|
| Time that the host withheld before the storm; in it | 34%; 2 to 3% | 19%; 7 to 10% |
| Splits of the ten uncut pairs | 54 | 34 |
| p99 before the storm, s | 5.11 | 3.61 |
| One writer: p99 but for cuts, s | 1.77 | 0.62 |
| Slowest write, s | 15.1 | 8.0 |
| All are level after the last heal, s | 7.3 | 6.9 |
| Running nodes that `fleet status` missed | 187 | 0 |
| Generations for a split, at most | 4.12 | 4.08 |

Neither shows what a quiet host would do. Of the splits, 21 were read: each came while the host withheld 22 to 57% of the time, and all but one before the first cut.

The guess after the first run was that the guest's first use of its memory passes for withheld time. The second had used all of it beforehand, and its start was still the worst part. So that is at most half of the cause.
