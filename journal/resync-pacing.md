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

**Order.** The source sends in the order of its slots. Block order was not built: the disk does 110,000 random reads
a second in all, so 75,000 would leave the clients little.

**Snapshots were in the tail.** A frame of 256 KiB of a sparse map is 12,000 leaves, a cache miss each: 4 ms in one
turn. They are now scanned 128 leaves at a time.

**What remains** is about 25 syncs a second that take 2 to 5 ms, on one node at a time. Wrong guesses: our polling
starving the kernel's worker (yielding every turn, and not polling at all, changed nothing), and the daemon's huge pages.
Part of it is the benchmark itself, which runs `twinvol status` every 20 ms while it waits: starting any twinvol command
that often took a connected p99 from 2.0 to 3.4 ms. I blamed a huge page that the allocator took before `main`, and
removed it, but the effect remains (2.8 to 3.7 ms). Asking every 700 ms instead gave a resync p99 of 2.0 and 2.4 times
connected, in two runs. Why a starting process delays a sync is not known.

Result, three runs: p99 5.5 (6.5) ms, which is 3.3 times connected, and level in 0.24 (0.33) of the split. Both
miss. Skewed traffic through the second node (one run) gave 2.6 times and 0.17. On two machines (one run) p99 was 1.4 times connected, and level took 0.40: resync and writes together sent
about 1.7 Gbit/s, and that link saturates near 1.7. Not tried: a second connection and thread for resync, which would
take its encryption and socket work (about 4 us a block) off the event loop.
