# The benchmark's load generator

**Problem.** The latency target is a p99 of 2 ms at 15,000 writes/s, with stalls of up to a second in the same
run. fio's paced mode leaves the backlog out of its latency, and cannot tell afterwards which version each
block of a skewed load should hold on either side of a divergence. So the benchmark has its own generator,
which must not make the tail itself.

**Shape.** Each connection has a sending and a receiving thread, on the blocking client that the tests use.
They hand replies in 20 ms batches to a third thread, which alone grows the tables. I began a single-threaded
version on non-blocking sockets and dropped it unmeasured, since it needed a second NBD client.

**Sleeping or spinning.** Against `nbdkit null` on loopback TCP, two runs of 3 s each, on a 32-core VM that was
busy with other work. Latency is from the due time; "late" is how long after it the request was queued.

| Waiting for the due time | Rate | p50 us | p99 us | Late p99 us | Generator's cores |
|---|---|---|---|---|---|
| Sleep, timer slack 1 ns | 15,000 | 138, 130 | 319, 269 | 116, 98 | 0.8 |
| Wake 60 us early, then spin | 15,000 | 101, 100 | 253, 230 | 46, 41 | 1.2 |
| Sleep | 60,000 | 132, 122 | 397, 307 | 101, 90 | 2.1 |
| Wake early, then spin | 60,000 | 90, 88 | 313, 199 | 43, 31 | 3.1 |

One write at a time to the same server takes 80 us (p50). So sleeping adds about 50 us to every figure, and
spinning 20. The generator spins on machines of 16 cores or more. On smaller ones it sleeps, because the extra
core would come out of the nodes'; compare figures only within one machine.

## A database's traffic

**Problem.** Even traffic hid a backlog. At 15,000 writes/s, 74529b7 had a p99 of 9 ms with it, and 750 to 1,400 ms
with a database's. The mix here is invented, not traced from a real database.

| Choice | Instead of | Why |
|---|---|---|
| Commits fall due by the clock, and a write carries all that are due | A closed loop; one write for each commit | A closed loop counts a stall once. One write each cannot keep up with 1,500 a second once a write takes 0.7 ms, so its figure would be the length of the run. A commit waits for up to two writes, as in a database |
| Checkpoints come on top of the rate | A mean of 15,000 | It is the harder reading of the peak. The mean is 18,750 |
| One second in four | Minutes apart, as in life | Every steady phase of the default length then has the same share, and the default resync meets one in its first second |
| A page's size is drawn for each request | A size for each place | A few hot places would decide the mix, and no write would cover part of an earlier one |
| A read of an unwritten place goes to the next written one | Reading the hole | A hole costs the server nothing, and a second client cannot know what it holds |
| The connection remembers its pages in a tree | Asking the recorder; a hash table | The recorder is 20 ms behind, and a table pauses when it grows |

A stopped load used to drop what was due but stuck behind a full socket, which left the longest waits out of the last phase.
It now sends them.

## Ratios to the disk, and the memo's bytes

Other work on a virtual machine's host moves the disk's times severalfold within minutes, so `write-path` divides within turns
of a second or two. "The disk's own p99" can mean with one write in flight or at the same rate, so it gives both.

| Counting the memo's bytes by | |
|---|---|
| A counter in `status` | 74529b7 has none, and it would miss the file system's own blocks |
| `/proc/PID/io`, less the store's counter | Not tried. It is the difference of two large numbers, and charges the memo with the data's file system |
| A loop device under the directory | Chosen. It counts any binary's bytes, however they are written. It slows the memo, so it has a pair of its own, and understates a faster disk |

On a busy machine, over tmpfs, 74529b7 gave 432 GB a day at 1,000 writes/s and 622 at 15,000. Scaling 4 s to a day knows nothing of a daily budget.

## One generator for all four

The benchmark, the drill, the storm and the incidents had three kinds of data, four tables of requests in flight, two Poisson loops and
three records of what a block may hold. `testing/load` now has one of each, and they keep only their choice of requests, so no workload changed.

The drill's data was the strictest, since it names its write in every sector, and all four now use it. The drill keeps its own history beside the ledger:
its writes overlap and cover parts of blocks, so no list for each block could judge them. Two incidents had told data from metadata by its
text, and now ask the generator.
