# The baseline

The tag `baseline` is b33ef60: the first code that ran the main job from the first write to a released copy.
Later speed work is measured against it.

Median (worst) of three runs of `twinvol-bench cycle --phase 2 --split 10` and `peak --seconds 2`, on an idle
32-core AMD EPYC virtual machine, both nodes on its one disk. It held 15,000 writes/s in every phase.

| At 15,000 writes/s | p50, ms | p99, ms |
|---|---|---|
| Connected | 1.13 (1.18) | 2.1 (6.6) |
| Separated | 0.81 (0.88) | 1.8 (94) |
| Resyncing | 3.0 (3.2) | 10.4 (11.0) |
| After `resolve` | 4.1 (4.4) | 14.8 (23.0) |

Stall at a cut 764 ms; level in 0.50 (0.53) of the split; idle resync 380 (365) MiB/s. Saturated 57,400 (51,000)
writes/s; one in flight 1,770 (1,560). An idle fresh node took 7.6 MiB of memory and 24 MiB of disk.
