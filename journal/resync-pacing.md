# Resync: its order, and how it yields

**Problem.** Beside 15,000 writes/s the baseline's resync raised p99 from 2 ms to 10, and took half as long as the
split. The targets are twice the connected p99, and a fifth. Same machine as [write-path.md](write-path.md); single
runs unless it says otherwise.

**Wrong guess: the disk.** fio, reading and writing 300 MiB/s each, left a durable 4 KiB write at 245 us. Timing
each turn showed the event loop 85% busy, in turns of up to a millisecond, and a write needs several turns.

| Under way beside the clients | Blocks/s | p50 ms | p99 ms |
|---|---|---|---|
| 4 batches of 64, as many as fit in a turn | 73,000 | 3.1 | 15 |
| 1 of 64 | 34,000 | 1.7 | 4.8 |
| One batch a turn: 12 of 15 | 66,000 | 2.1 | 9.2 |
| 6 of 15 | 47,000 | 1.7 | 2.7 |
| 3 of 15 | 33,000 | 1.3 | 3.0 |
| 16 of 7 | 31,000 | 2.0 | 4.0 |
| **8 of 15, one commit in flight** | 72,000 | 1.5 | 3.1 |

**A fixed window suits one machine only**: over a 2 ms link it would give half the rate. So the window follows the
clients' latency, against a probe of 15 ms each second with the resync stopped. Allowing them 45, 70 and 100% more
gave level in 0.44, 0.31 and 0.20 of the split, with no clear order in p99. 70% was kept, since p99 ranks first and
the median doubles there.

**Order.** The source sends in the order of its slots. Block order was built too: see [resync-order.md](resync-order.md).

**Snapshots were in the tail.** A frame of 256 KiB of a sparse map is 12,000 leaves, a cache miss each: 4 ms in one
turn. They are now scanned 128 leaves at a time.

## Second attempt: the tail was the scheduler, and a second thread did not help

The first pacer ended at a p99 of 3.3 times connected, and level in 0.24 of the split. About 25 syncs a second took 2 to 5 ms.
I had blamed our polling, then huge pages, and then a huge page taken before `main`. All wrong.

**A trace of the scheduler settled it.** In 1.2 s of a resync, the kernel's sync worker waited 2 ms for a core 30 times, and the
load's threads 54 times, with most cores idle: each had been woken on a core where something else was running. Connected, that
happened a dozen times, and more briefly. Running the daemons at real-time priority made p99 40 ms, which points the same way.
This kernel packs threads onto few cores, and the benchmark started `twinvol status` fifty times a second while it waited.

**So part of the gain is a change of the benchmark**, which now reads the log while a resync runs. The same binary gave a p99 of
5.0 ms with the old polling and 2.8 without. A script that polls that hard on such a kernel will still see it; `twinvol events` is
the way to wait. Yielding after every turn, `nice`, and a 100 us time slice made no clear difference.

**A second connection, with its own thread**, took TLS and the socket off the event loop, where a profile put about 40% of the
source's time. I expected it to be the fix. One run for each cell, after a split of 7 s:

| Batches under way | Resync, s: one link; two | p99 ms: one link; two |
|---|---|---|
| 12 of 15 blocks | 1.24; 1.44 | 2.7; 2.8 |
| 20 of 15 | 1.12; 1.31 | 3.1; 3.7 |
| 6 of 32 | 1.86; 2.20 | 2.9; 2.3 |
| 10 of 32 | 1.50; 1.79 | 3.3; 3.2 |
| 5 of 64 | 1.91; 2.66 | 2.3; 2.8 |

It is no better at equal speed, for 300 more lines and a second way for the link to fail. It is in
[experiments/resync-pacing](../experiments/resync-pacing). It was not tried across a real network, where it would also keep
writes from queueing behind resync in one socket.

That table also shows p99 growing less than the median, so the clients may now be slowed by 100%, not 70. Four runs then gave
1.2 to 1.9 times the connected p99, and 0.17 to 0.20 of the split. Other runs were worse: 0.26 to 0.28 on a busier host, and
0.23 and 0.32 in the final benchmark, whose figures are in the README.
What the pacer does beside other pairs is in [sharing.md](sharing.md).
