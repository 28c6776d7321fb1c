# The store's share of the event loop

**Problem.** In a database's fetch both event loops are 97% busy, and a third of their samples are the store's. The largest single piece was the checksums, at 6.5%. Half of that was for blocks which the loop had no other reason to touch.

## Hashes from the disk's threads

The thread that reads blocks, or writes deposits, appends their hashes to the outcome. The store still compares them, so every decision stays where the simulator sees it. A deposit is hashed before it is copied.
A driver may leave the hashes out, and the store then works them out. The simulator and the store's tests give them for about three operations in four. The same commit keeps the operations under way in slabs, where they were in trees.

Percent of the leader's loop's samples, in two runs each, on tmpfs and a 32-core Intel Xeon with a load of about 85:

| | Checksums: before | after | Taking outcomes: before | after | All of the store: before | after |
|---|---|---|---|---|---|---|
| A database's fetch | 6.4; 6.5 | 3.7; 2.4 | 8.0; 8.4 | 3.5; 4.4 | 34; 35 | 30; 32 |
| Diverged | 5.4; 5.6 | 2.2; 2.8 | 8.0; 8.4 | 3.8; 5.2 | 31; 34 | 27; 33 |
| Random reads, 4 x 32 | 3.7; 4.8 | 0; 0 | 7.9; 9.1 | 3.9; 3.7 | 29; 33 | 25; 26 |

The next table has that and the lookups below. It is eec57d12 against 61bb94ba, alternately, on an idle 32-core AMD EPYC, with a on the disk and b on tmpfs.
The cycle was `--fresh cycle --traffic database --idle-blocks 0 --split 5 --phase 2`, and the reads were fio's, of 512 MiB that had just been written.

| Each run | Before | After |
|---|---|---|
| Random reads, thousands a second | 89, 86, 96 | **101, 94, 104** |
| The database's p99, ms: connected | 5.4, 3.2, 3.1 | 2.8, 3.0, 3.0 |
| resync | 5.2, 5.5, 6.2 | 4.6, 5.2, 6.0 |
| fetch | 585, 12.6, 9.0 | 8.3, 13.3, 9.8 |
| diverged | 578, 5.1, 4.2 | 5.3, 8.5, 4.2 |
| rejoin | 8.1, 5.7, 71 | 8.2, 399, 5.8 |

So reads gained about an eighth, and **three runs show no gain in the worst phase's p99.** The stalls of 71 ms and more were not traced.

## Lookups

A bucket's list of recent changes is seldom in the cache. Nanoseconds for one search of about 350 puts, in a probe of its own on the busy machine:

| Lists in use | 4 | 1,000 | 20,000 |
|---|---|---|---|
| Bisection, which lookups had | 51 | 172 | 983 |
| Every 16th from the end, which a write has | 66 | 113 | 327 |
| [Interpolation](../experiments/interpolated-search.patch) | 53 | 121 | 513 |
| **Counting every 24th,** whose loads overlap | 50 | 96 | 428 |

I had expected interpolation to win, and built it first. It showed no gain in the loop's profile either. Lookups now count, and writes search as before.
A lookup also passes over a page's earlier rows without decoding them. Neither change was timed by itself in a daemon.

## What stands in the way

- **A write's own checksum** is 3% of a fetch's samples, and 15% with writes of 1 MiB. The record and the write's hash need it at once, so it would have to come with the payload, from the thread that reads the socket. For a client that is the loop itself.
- **The rest is flat.** The sweep's merging has 4 to 7%, the recent changes 2 to 4, the marks 3, and waking the disk's threads 1 to 2.5. By their profiles, no change that I could see would gain over 1.5.
- **The disk's part in a resync was not traced.** A lived-in cycle with a line for each operation, the kernel's block events and call graphs had not ended after seven minutes, and left no result.
