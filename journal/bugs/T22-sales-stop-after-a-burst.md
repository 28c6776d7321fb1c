# T22: Sales stop after a burst

Status: fixed
Found by: an independent test of the store under load.

## How it showed

No write was answered for 2 to 24 s, some seconds after the load had fallen. A diverged pair parted over it (K4). The checks missed it because the sweep is quick on tmpfs, and no test let a load fall beside a slow sweep.

## Cause

The log's limit fell with the load, below what the log held. The least ration then used up the rest before the lap ended.

## Fix

The log's length falls only as zones come free, and rationed writes may grow the log beyond it. They get half of what the sweep moves. If the log cannot grow, they get its spare room evenly over the rest of the lap.

The first attempt gave three times the spare room for each block still to move. That falls with the square of what is left, and a log that could not grow still stopped for 99 ticks of the model.

## Test

`crates/store/src/tests/bursts.rs`. Its first test passes without the fix too, and guards the shrinking of the log. On the real disk, the longest wait was 33 ms for one node, and 54 ms for a diverged pair, which no longer parted.

## Cost

After a burst the log can be twice as long, still within a fifth of the free space.

## The main job

`twinvol-bench --fresh cycle --split 6 --phase 3 --idle-blocks 0` ran three times each, alternately, on one real disk of 32 cores. 8e39875f has this fix and the others, such as K1's and K52's. It finished all three runs. 0.2.0 finished one, aborted in one, and was ended after 100 s in one. The rest of K4 was not bisected.

| ms | 0.2.0, its one run | 8e39875f, median (worst) |
|---|---|---|
| p99, connected | 3.9 | 6.6 (7.5) |
| p99, resync | 11.9 | 17.3 (21.7) |
| p99, diverged | 28.4 | 12.5 (14.4) |
| Longest wait at a cut | 40 | 735 (735) |
| Longest wait at `resolve` | 14 | 20 (23) |

The same was run with 7914f4f7, alternately with 0.1.0. Both finished all three runs with every write checked, and with no false split.

| ms, median (worst) | 0.1.0 | 7914f4f7 |
|---|---|---|
| p99, connected | 5.3 (6.0) | 5.7 (6.0) |
| p99, resync | 10.6 (12.1) | 16.9 (17.3) |
| p99, fetching the replicas | 16.2 (21.5) | 16.4 (24.8) |
| p99, diverged | 7.9 (10.2) | 9.5 (9.6) |
| Longest wait at a cut | 750 (760) | 740 (742) |
| when the peer is killed | 580 (717) | 642 (708) |
| at `resolve` | 9 (10) | 17 (20) |
| at any other time | 25 (35) | 24 (34) |

A bisection of K4 was tried on a busy machine, and showed nothing. Three runs each of 0.2.0 and of the commit before this fix gave up waiting for a replica, and those of the fix itself were ended after 110 s.
