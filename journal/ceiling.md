# The ceiling that sticks: three cures, none kept

**Problem.** A unit test showed that the ceiling on a resync's pace (`tail.rs`) stops at one batch at a time. It halves the pace
*after* that epoch's speed-up, and not at all once the debt is at its cap. So slow writes alone never bring the resync to its slowest,
where it would stand aside and learn that they are not its doing. I took this for a bug that cost both latency and time to level.

The variants are in [ceiling.patch](../experiments/resync-pacing/ceiling.patch), by these numbers:

| | |
|---|---|
| 000 | As it was |
| 001 | The ceiling can reach the slowest pace, and one stall halves it only once |
| 101 | That, and it learns only after a second without the least share (a block for every four writes) |
| 111, 121 | That, and the least share is dropped while too many writes are slow; or while the mean is too |
| 200 | As it was, but never learning in a resync |

## What they gave

**A lone pair on a large machine**, alternately, five runs each; median (worst). 000 was level in 0.23 (0.25) of the split with a p99 of
3.5 (4.3) ms, and 001 in 0.23 (0.26) with 2.8 (4.4). That is noise.

**The same beside a neighbour** that begins to write in bursts during the split. Time to level as a share of the split, six runs each:

| 000 | 0.21, 0.22, 0.25, 0.28, 0.81, 0.94 |
|---|---|
| 001 | 0.24, 0.26, 0.78, 0.87, 0.89, 0.90 |
| 101 | 0.21, 0.23, 0.61, and three cycles that did not end in 40 s |

**120 one-core machines, every pair at 5,000 writes/s**, which takes 85% of the median machine. The variants ran side by side in one storm.
p99 in resyncs over p99 before, for the median (worst) pair:

| | 000 | 001 | 101 | 111 | 121 | 200 |
|---|---|---|---|---|---|---|
| 14 flaps, 9 pairs each | 1.2 (6.7) | 1.4 (6.6) | 1.4 (4.5) | 2.0 (4.3) | 1.5 (9.9) | 1.6 (15) |
| 40 flaps, 18 pairs each | 4.0 (12) | 5.0 (16) | 3.5 (16) | | | |
| Level after those 40, s | 15 (61) | 12 (30) | 23 (62) | | | |

## Choice

**It stays as it was.** No variant is clearly better on the small machines, and the two that were tried beside a noisy neighbour are no
better or worse. Stopping at one batch at a time turns out to be a useful floor: noise alone cannot push a resync to a trickle.

## Wrong guesses

- In a rehearsal, the two busy pairs with 001 had 6 and 7 times their p99, and the one with 000 had 1.6. I built 101, 111 and 121 on the
  theory that 001 learnt its own backlog as the usual. With 18 pairs each, the difference was the machines.
- I expected 14 flaps to stand for 40. They gave a third of the ratio. Part of that is the *blips*, cuts too short to split a pair: its writes
  pile up meanwhile, and a full machine needs seconds to work them off. In the 40 flaps, the median pair had 5.3 times its p99 in
  the 6 s after a blip, and 2.0 in the rest of its resyncs (from the plot's coarser histograms). No pacing can return that time.
