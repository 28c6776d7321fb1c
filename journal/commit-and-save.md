# From a commit to durable, and from a save to saved

## The problem

A lone write took twice as long as the floor with two syncs, where the target is 1.2 times. Most of it is two steps in a row: the commit with its echo, and then the memo's save.
Under load a write waits for two of each ([sweep-pace](sweep-pace.md)).

## What was tried

[Switches](../experiments/commit-variants.patch) changed the variant every 50 ms within `--fresh write-path --cases one,even,saturated --turns 1`, so that each met the same disk.
Both nodes shared one virtual disk on an idle 32-core machine. Each figure is the leader's median in µs, as the median (worst) of six runs.

| | Before | **One hand-over, and the stamp opened early** | That, with one flush |
|---|---|---|---|
| A commit of one block | 462 (506) | 442 (487) | 426 (495) |
| Its save | 486 (515) | 452 (492) | 453 (499) |
| A commit of 2 to 31 blocks | 838 (979) | 854 (1,021) | 860 (1,066) |
| Its save | 703 (787) | 681 (789) | 671 (738) |
| A longer commit | 858 (966) | 832 (1,015) | 879 (1,041) |
| Its save | 651 (733) | 622 (683) | 590 (664) |

- **One hand-over.** The commit and its echo each had a thread, and the first woke the second. While the threads poll, one call now starts both. A lone commit was quicker in all six runs, by 2 to 54 µs. Under load it shows no gain.
  A real-time node keeps its two threads, since the ring would make it wait for the kernel's ordinary workers.
- **The stamp is opened while the memo's pages are on their way.** Two opens and the stamp's mark came after the sync. A lone save was quicker in five runs of six, by about 25 µs. The stamp is still written only once the memo is durable.
- **One flush for both files** was left out. It gained under 5%, and holds only on ext4, with direct I/O, and for a ring that is wholly written. I had expected 15%, since a probe on a quicker disk took 71 µs in place of 99.
- **Zeros only ahead of commits under 4 blocks,** in place of 24. At 15,000/s, p99 was 3.1, 7.1 and 10.0 ms, against 5.6, 6.1 and 7.5. The runs differ more than the variants, so nothing was changed.
- **Direct I/O for the memo** was only probed, on a busy machine: 69 µs with one sync and 92 as two durable writes, against 78. A hung disk would then block the writes that stand in for a sync.

## What is missed

Over all variants, a lone write took 1.1 to 1.3 ms, which is 1.8 to 2.2 floors. At 15,000/s p99 was 1.8 to 3.5 floors, where the target is 1.4. Saturated, it did 0.36 to 0.49 of the floor, and 0.45 to 0.58 with b in memory.

For each write a node sends the disk four writes and three flushes, where the floor sends two of each. The echo and the memo's twin are the price of [surviving a bad stretch](twins.md).
But one flush fewer gained so little that the count alone does not explain the gap. The rest was not traced. These runs also had a fresh log, while the floor's is written beforehand.

Not built: to begin the save once the commit is durable, and let only the reply wait for its echo.
