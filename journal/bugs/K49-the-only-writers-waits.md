# K49: The only writer waits longer than promised

Status: open in part
Found by: the benchmark.

## How it showed

With the short settings, writes waited 50.6 ms at a cut through `b`, 330 ms in the meeting after a kill, up to 205 ms through random faults, and 340 ms beside a limping disk.

## Measured again

`twinvol-bench stall --through b --timer short --seed 7` ran with the short settings, on tmpfs, on a quiet machine of 32 cores. Each figure is the median (and the worst) of three alternating runs, in ms.

| | Target | 0.2.0 | 1b54daef |
|---|---|---|---|
| A cut | 50 | 36 (37) | 38 (39) |
| A killed peer | 50 | 34 (36) | 36 (37) |
| The meeting after it | 50 | 7 (27) | 11 (12) |
| Random faults | 100 | 47 (59) | 47 (51) |
| The peer's disk limps | 300 | 278 (278) | 278 (**301**) |
| Its own disk hangs | 1,000 | 560 (636) | 603 (689) |

0.2.0 did not show the long waits here either, so these runs prove no fix. They show that the other fixes cost little.

## What is left

[Long waits](../leaving.md) change nothing with the short settings. One run of 5 s after that change, with debug builds on a busy machine at 3,000 writes/s, gave 36 ms for a cut, 32 for a kill and 305 beside
a limping disk. There 47% of the time went to waits of over 0.1 s, since each of six tries got its 250 ms.

The long timer, a merge, and the time just after a first write were not measured again. No test is expected to fail, since nothing repeats.
