# The courier: a thread for a busy link

**Problem.** A database at twice the depot's load built a backlog, and 1 MiB writes reached a fifth of the disk's rate. In both, the leader's event loop was never idle, and up to half of its samples were the link's cipher and socket.

Figures are the median (worst) of three runs of [`turns.py`](../experiments/hops), with b's store in memory, on a 32-core AMD EPYC virtual machine. Its host was busy in half of the runs, so differences under 15% mean nothing.

## The choice

A thread that always had the link would add two wake-ups to each crossing, about 200 µs to a lone write. Kernel TLS is missing from these kernels. So the loop *lends* the connection from 125 MB/s on, and takes it back below half of that.
It also takes it back for an error, a new key or a reset, and if the thread has not run for 10 ms. So no rule about silence had to change. A link with several paths is never lent.

| | Without | With |
|---|---|---|
| Twice the database's load: pages' p99, ms | 1,163 (1,352) | **24 (42)**; 5.5 in the quiet run |
| 1 MiB writes a second | 404 (397) | 581 (440) |
| 4 x 32, thousands a second | 47 (38) | 60 (39), but 60 against 67 in the quiet run |
| Its CPU seconds a million | 61 (67) | 60 (74) |

Its price is CPU time. In the benchmark, a MiB costs the pair 8.3 (10.2) ms, where 0.1.0 took 4.9 (5.0). Some of that is the newer store's.

## The roofline

| For 1 MiB | ms | Allows, MiB/s |
|---|---|---|
| The target, 0.63 of fio's 2,160 | 0.74 | 1,360 |
| The leader's loop | 0.8 | 1,230 |
| The disk, once the sweep writes each byte again, and leaving out its read | 0.93 | 1,080 |
| The follower's courier | 1.05 | 950 |
| **The leader's courier** | 1.45 | 690 |
| **tmpfs**, which zeroes the log and the slots when they are reserved | 2.1, in several threads | |

So no further thread could reach that target for longer than a burst. With both nodes on one disk, it is sent 1,140 to 1,430 MB/s.

With 4 x 32 small writes, no thread is busy for more than 78% of the time. A write passes twelve hand-overs between threads, and 128 writes in flight do not hide those.

## What else was tried

| `TVX` | | 4 x 32, thousands | 1 MiB |
|---|---|---|---|
| | As it is | 60 (39) | 581 (440) |
| `o8` | Commits overlap from 8 blocks on, not 32 | 49 (38) | 522 (499) |
| `o1000` | From 1,000 on | 54 (34) | 593 (492) |
| `f2` | Three commits in flight | 60 (54) | 590 (522) |
| `r1024` | A commit's writes have up to 4 MiB, not 1 | 58 (45) | 574 (552) |
| `z1` | No sweep unless the log is short, to rule it out | 61 (32) | 558 (491) |
| `m1` | Nobody waits for the memo, to rule it out | 63 (55) | 603 (556) |
| `a1` | Nothing is reserved on tmpfs, to rule it out | 62 (52) | 640 (584) |
| `h1` | Huge pages from the start | 63 (52) | 587 (584) |
| `p1` | The loop and the disks' threads poll | 70 (33) | 571 (462) |
| `p1,q1` | And the couriers | 68 (53), at eight cores | 560 (451) |
| | As it is, on a quiet host | 68 (61) | 634 (597) |
| `b256` | A turn reads 256 KiB of a client, not 64 | 66 (66) | |
| `b256,c3000` | That, and lending only from 375 MB/s on | 57 (57) | |
| `C384` | The courier sends 384 KiB at a time, not 128 | | 643 (590) |
| `a1` | | | 705 (575) |
| `a1,C384` | | | 862 (779) |

None was kept. Longer sends gain only once tmpfs is out of the way, and a heartbeat would wait behind them. I had expected the memo's second sync to be the limit of the small writes, and it is not.

## Less work for the loop

These are shares of the leader's loop at twice the database's load, by `perf` on a busy machine, in one run each. None is large enough to show in a rate.

| Change | Before | After |
|---|---|---|
| A busy client is read straight into its input, and not through the scratch buffer | 3.9% in copies, 4.7% in page faults | 0.7%, 2.7% |
| A bucket's puts are searched in strides of 16 | 5.1% | 2.8% |
| A read searches a list of only the blocks in flight | 3.7% | 3.8% |

The last was a wrong guess: I took it for cache misses, and its samples lie at a branch that cannot be predicted. That branch is gone too.
