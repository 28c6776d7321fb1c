# How 300 resyncs share a machine and a switch

**Problem.** Each resync paced itself by its own clients' mean latency. With 310 pairs on one machine's tmpfs, p99 still rose
160-fold. A pair with a write every 40 ms gave its pacer hardly a sample, each probe measured the other 299, and even the least
pace, one batch at a time, was too much 300 times over.

Every figure is one run of the storm. Separate machines had one core each, and differ among themselves by up to two times.

## On one machine: a budget with no owner

| Option | |
|---|---|
| Slots held by `flock` | A frozen process keeps its slot. Not built |
| A coordinating daemon | One more thing to install, and to die. Not built |
| Atomics in a mapped file | Needs `unsafe`, and truncating the file would kill every node with SIGBUS. Not built |
| **A small file on a tmpfs, read and written with no lock** | A lost update only bends the rate for a moment |

A resync pays after each batch and takes a ticket, which the clock serves. All nodes report how slow their writes are against their
own usual, so the rate is steered by 15,000 samples a second. Tickets are in bytes, not times: reservations made at a low rate would
hide a raised one for a second, and the rate would overshoot. A pair that is alone on its machine is not bound by it.

On tmpfs, p99 in resyncs went from 160 times the calm figure to 1.45, and pairs were level in 2 s. But that was a short run beside other jobs, which raised the calm figure; a longer one on an idle machine gave 3.7. Reconnects were spread out in the
same step ([cheap-nodes.md](cheap-nodes.md)); with that alone, a longer storm gave 57 times. The scrubs share a fixed rate the same way.

## On separate machines: three attempts

The pacer gained an echo, which sees a queue in a switch, and paces below one batch at a time.

**1. The mean is blind to a cliff.** On 20 machines the median pair's p99 went from 4.6 ms to 28, while its mean behaved. I suspected
the meeting's hold. Giving each of ten pairs another fixed rate, at 1,000 writes/s, showed that it was the rate:

| MiB/s | 1 | 4 | 8 | 16 | 32 | no limit | pacer, by the mean |
|---|---|---|---|---|---|---|---|
| p99 in resyncs / before | 1.4 | 1.2 | 1.4 | 7.5 | 4.8 | 11 | 4.7 to 5.9 |
| Level after the last flap, s | not in the run | 7.4 | 3.8 | 2.1 | 1.1 | 0.6 | 0.8 to 1.2 |

A core that runs out stalls everything for about 30 ms. So slow writes now set a ceiling (`tail.rs`), which is remembered from flap to
flap. That gave 1.6 to 3.5 times, and level in 3 to 12 s, on the pairs at 1,000 writes/s; the one at 5,000 gave 16 times. Its first version forgave part of the debt, and let 1.2% of writes be slow.

**2. Noise looked like congestion, and the least share was too much.** On 100 machines behind one 2.2 Gbit/s link, machines stalled by
themselves (calm p99 33 ms), and many pairs crawled at the least pace for nothing. Meanwhile the rule "a block for every four writes"
pushed a machine that was already at 99% into a backlog of 5 s.

**3.** A queue now takes four late echoes in a row, the allowance rests on the long-run mean as well as the probe, and the least share
is dropped while writes back up.

| 50 pairs, 30 cut 14 times, one bottleneck | p99 in resyncs / before | Pairs over 2x | Slowest write | Last pair level |
|---|---|---|---|---|
| Fixed, 8 MiB/s: about the best rate on 20 machines | 74 | 20 of 27 | 5.1 s | 3 pairs not in the run |
| Attempt 2 | 46 | 5 of 27 | 5.0 s | 2 pairs not in the run |
| **Attempt 3** | 2.1 | 2 of 27 | 1.06 s | 46 s |

A fixed rate is as good as the pacer, or better, where it was tuned. It is far worse one cluster later, and would take two and a half hours
over a 20-minute split's 74 GB, which the pacer moves at about 300 MiB/s on a large machine. It remains as the operator's cap; the pure form is in
[experiments/resync-pacing](../experiments/resync-pacing). With the echo and the ceiling both off, a lone pair on a large machine was level
in 0.17 and 0.19 of the split, against 0.17 to 0.20 with them, which is within the noise: with only one of the two off,
six runs gave 0.20 to 0.25.

## A neighbour that turns noisy

In the final benchmark one cycle, on a disk that was slow for everything that round, ran out of time. A trial on a loaded machine took
21 s to level after a split of 3, where the baseline took 3. The ceiling judged writes by what was usual *before* the split, so noise that
began later held the resync at its slowest for good. To reproduce it, bursts of CPU and disk load were started during a 3 s split:

| | Time to level / split |
|---|---|
| Noise from the start, for comparison | 0.27 |
| As it was | not level after 17 s |
| A larger least share: a block for each write | 5.1 |
| Learning the usual whenever it trickles | 0.68 to 0.92, three runs |
| **Learning it only while it stands aside** | 0.50 to 1.11, three runs |

The last two are alike here. I chose the last because a one-core machine trickles all the time, and would learn its own effect. It is
not proven that this was what stopped that cycle.

## What is left

- The ceiling by itself goes no lower than one batch at a time. Curing that did not help: see [ceiling.md](ceiling.md).
- The bottleneck in that test gives each machine its own queue. One shared queue, as in a real switch, was not available.
- A target whose machine has no budget left still takes in what is under way, up to 4 MiB a pair, before the sender hears of it.
- One busy pair on 20 machines stalled three times for 0.5 to 0.9 s with no cut and an idle core. It looks like TCP's retransmission
  timeout, but that run kept no counters.
- The pacer has a dozen constants, tuned on these runs only.
