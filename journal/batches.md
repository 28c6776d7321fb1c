# Paying once for a batch

## The problem

Saturated, a pair did 33,000 writes a second where the floor with two syncs did 100,000. At 15,000 a second, p50 was 3.5 ms, and the pair took 2.8 cores.
The guess was that the leader's loop is the limit, since it is 90% busy and has a flat profile.

The profile at a6202061, saturated and on tmpfs, in a build without link-time optimisation, which overstates small functions:

| Of the leader's loop | % |
|---|---|
| Sockets, framing and the cipher | 35 |
| The store, with 3.4 for the checksum | 18 |
| `mirror`, for each write: its queue, step, digest, message and reply | 20 |
| `mirror`, for each turn: the memo's copy, the chores' table, the judges, the hold, the pulse | 12 |
| Handing over to other threads, and the rest | 15 |

No part of `mirror` has over 4%. So even a core that cost nothing would make the loop only 1.5 times as fast.

## What was tried

`twinvol-bench --fresh write-path --cases even,saturated`, one turn of 1 s in each of three runs, on an idle 32-core AMD EPYC virtual machine. The figures are the median (worst).
The first row is 0dda6f6b, and each other includes the one before, but for the last two. The switches are in [experiments](../experiments/batches-switches.patch).

| 15,000/s, in µs | One disk: p50 | p99 | Cores | b in memory: p50 | p99 | Cores |
|---|---|---|---|---|---|---|
| Before | 3,567 (3,688) | 5,829 (6,316) | 2.74 | 2,290 (2,444) | 4,679 (4,896) | 2.93 |
| **Bookkeeping for a batch** | 3,311 (3,366) | 4,919 (5,868) | 2.78 | 2,535 (2,605) | 6,342 (6,586) | 2.91 |
| **One send for a commit, up to 16 blocks** | 3,415 (3,610) | 7,258 (8,164) | 2.40 | 2,477 (2,902) | 4,568 (5,842) | 2.44 |
| Up to 64 blocks | 3,468 (4,034) | 5,813 (56,803) | 2.44 | 2,792 (2,861) | 4,623 (5,041) | 2.39 |
| Up to 16, and a second commit overlaps from 8 blocks, not 32 | 3,234 (3,537) | 6,432 (6,869) | 2.73 | 2,487 (2,633) | 4,686 (4,852) | 2.91 |
| The floor | | 1,210 to 2,368 | | | 1,334 to 3,232 | |

| 4 x 32, thousands a second | One disk | b in memory |
|---|---|---|
| Before | 33.5 (30.9) | 48.0 (46.4) |
| Bookkeeping for a batch | 33.8 (30.6) | 48.1 (45.0) |
| One send for a commit | 31.4 (31.1) | 47.1 (45.0) |
| Up to 64 blocks | 31.1 (30.7) | 46.0 (43.5) |
| Overlap from 8 blocks | 29.2 (28.7) | 47.8 (45.7) |
| The floor | 85 to 105 | 98 to 125 |

**Bookkeeping for a batch.** A tip is a short sorted list with no allocation, in place of a tree. The watermark and the save are worked out once for a commit's writes. The clock is set once in a turn,
and the queue that each turn searches no longer holds the writes themselves. It gains nothing that these runs can show. It is kept since it spares allocations, and adds no mechanism.

**One send for a commit** (`feed/batching.rs`). A write that waits for the leader's next commit anyway crosses the link with that commit. The leader's confirmation goes with the next send,
so a batch takes three sends, where it took one for each write and four more. It takes a sixth off the CPU time, in every run. With a disk for each node, latency is within the noise.
With both nodes on one disk, p99 was worse in all three runs, by a fifth; the row with 64 blocks does not show that. A depot has a disk for each node, so it is kept.
Unlike [rounds](rounds.md), it holds nothing that a disk could have begun here.

## Wrong guesses

- **That the loop limits the rate.** With 128 in flight the rate is 128 over the round trip, and a commit takes 650 µs and a save 570. The floor's two syncs take about 700 together. Nothing in the core changes that.
- **That commits in step would shorten the wait.** A write waits for the slower of two nodes at each sync, so in step it should have saved a sixth. It did not show.
- **That more overlap helps.** It only sends the disk more requests, as it did [before](write-path.md#how-batches-form-and-overlap).

## Not built

- One message for a batch's writes would spare about 3% of the leader's loop, and needs a second way through the follower for 0.3.0.
- The progress, digests and receipts are still appended in each turn, and not once for a commit: about 3%. The store would have to ask for them as it closes one.
