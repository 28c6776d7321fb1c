# A resync at the disk's speed

**Problem.** The resync of 18 million blocks took 983 s where its limit is 52, and the fetch of both sides had not ended after 1,166 s. Until it ends, a cut's sales are on one disk.

One question was written down before any machine was borrowed: how long do the resync and the fetch of 18 million blocks take now, on the kind of machine
on which they took that long, and where does their time go? No machine at hand is both quiet and free for that long.

## At full size, before and after

The method and the limits are those of [the earlier table](where-the-time-goes.md#at-full-size): 8 cores for both nodes and the load, stores in memory, 15,000 writes/s, and kills halfway. Each row is one run,
and the hosts took 1 to 5% of the time. Every block read back right on both nodes, the copy's too.

| | Took, s | Limit, s | Half; 90%; all, s | p50; p99; slowest, ms | The typical write, ms | The slowest 1%, ms |
|---|---|---|---|---|---|---|
| Resync, 829a8b69 | 1,405 | 52 | 763; 1,289; 1,405 | 3.4; 10; 77 | computing 1.9, disk 0.6, link 0.5, client 0.4 | 13: computing 6.5, disk 3.1, link 2.1, client 1.7 |
| Resync, 8711dba8 | **254** | 52 | 148; 233; 254 | 5.8; 18; 108 | computing 2.4, link 1.6, disk 1.2, client 0.6 | 24: **link 8.9**, computing 6.3, disk 5.1, client 3.8 |
| Fetch of both sides, 8711dba8 | **378** | 93 | a: 181; 335; 376. b: 185; 337; 378 | 5.6; 15; 161 | computing 2.6, link 1.5, disk 1.0, client 0.6 | 25: link 8.1, client 7.7, computing 5.9, disk 3.2 |

| Up to the 90% | Loop computing | Committing | Saving the memo | Written; read; sent, MB/s |
|---|---|---|---|---|
| 829a8b69: source; target | 96%; 83% | 72%; 64% | 59%; 39% | 177; 124; 115. 243; 70; 0 |
| Resync: source; target | 93%; 79% | 75%; 56% | 57%; 35% | 175; 373; 353. 467; 59; 0 |
| Fetch: a; b | 95%; 83% | 74%; 51% | 58%; 33% | 401; 283; 259. 407; 283; 199 |

So the resync is 5.5 times as quick, for 1.8 times the p99, and is at 4.9 times its limit. The fetch is at 4.1 times. There is no long tail. The slowest writes are those of the meetings.

A run of b632c16a, just before, found [Q300](bugs/Q300-a-meeting-counts-trims-without-need.md). Its resync took 273 s with a write of 0.6 s, and its fetch 562 s with one of 15.5 s.

## Short cuts, in turns

829a8b69 against 8711dba8, alternately, on a machine of 32 cores. In the first turn its host was busy, above all for the earlier build. The first version was not run.

| Each run | 829a8b69 | 8711dba8 |
|---|---|---|
| `cycle --fresh --split 24 --phase 2`, on one disk: level, s | 13.1, 9.7, 12.7 | 9.7, 11.6, 4.9 |
| p99 in that resync, ms | 16, 14, 7.9 | 20, 10, 19 |
| p99 while connected, ms | 5.5, 4.1, 4.0 | 3.1, 3.6, 4.0 |
| `--traffic database --split 15 --phase 10`, with b on tmpfs: level, s | 2.5, 1.7, 1.6 | 1.7, 1.8, 2.3 |
| p99 in that resync, ms | 5.2, 5.4, 4.8 | 8.9, 6.2, 6.8 |
| Its fetch, s | 4.6, 4.0, 2.9 | **1.9, 2.0, 2.7** |
| p99 in the fetch, ms | 13, 15, 16 | 15, 17, 12 |
| p99 while diverged, ms | 8.2, 6.1, 5.5 | 6.9, 5.3, 6.0 |
| A new disk beside the old one, MiB/s | 883, 826, 864 | 788, 881, 932 |
| of fio's copy | 0.79, 1.31, 1.02 | 0.82, 0.83, 0.79 |

**So a short resync gains nothing that three runs show, and costs the database a little more.** Only the fetch is shorter. On one disk, both builds take p99 to more than twice the connected one.
A short storm of 310 pairs with five flaps kept every promise with either build, and split no uncut pair. With the later one, p99 was 5.4 ms before it and 33 ms in resyncs. The earlier one's host was too busy to compare.

With the database and both nodes on one disk, in phases of 15 s and one run each, [Q99](bugs/Q99-sales-fall-seconds-behind.md) still shows. p99 was 5.5 s while diverged and 7.3 s with a copy held in a37576fb, and 3.5 s and 1.7 s in b632c16a.
With b on tmpfs it was 6.4 and 3.8 ms, but 92 ms in the fetch.

## What each change gained

[The lab](../experiments/resync-lab) fills a new disk with scattered blocks beside 15,000 writes/s, and changes its switches every few seconds. It ran on idle machines of 32 cores, with a on the disk and b on tmpfs.
Each figure is one or two spells of 3 to 5 s, and the machines differed, so only large differences count. With the resync paused, p99 was 2.7 to 3.9 ms.

| Change | Without | With |
|---|---|---|
| The pacer may double the latency, where it could add a quarter | 32,000 blocks/s | 76,000 and 103,000, with the long reads |
| Frames are staged from the middle of a page | With no sales, the courier was 90 to 99% busy at 138,000 to 151,000 blocks/s | 65% at 152,000 |
| One read takes up to 630 blocks | 55,000 reads a second for 104,000 to 131,000 blocks, at a p99 of 17 ms | 16,000 for 148,000, at 8.7 ms |
| The disk has one batch of that read at a time | The slowest 1% waited 4.2 to 6.1 ms for the source's disk | 2.2 to 3.3 |
| The window ends at 10 MiB | At 16 MiB, p99 was 10 to 17 ms, mostly on the link | At 7.5 to 10 MiB, 6.6 and 6.7 ms, at 154,000 blocks/s |

- **The copy.** `memmove` was over a third of the courier's samples. I took it for cache misses, and meant to prefetch. But TLS copies each record of 16 KiB to five bytes past the start of a page, from a buffer that began at one.
  AMD's `rep movsb` takes 1.7 to 2.1 µs for 4 KiB at that offset, and 0.1 µs at 0, 37 or 2,053. Every long send had paid that.
- **Long reads.** Each lap of the sweep lays its blocks down in order, so a split of 20 minutes lies in about 120 interleaved runs. Fifteen blocks have no neighbours there, and 600 have. On a full volume the changed blocks lie apart, and this gains nothing.
- **The blocks' work on the loop** was less than I had thought. With reads of 2,048 blocks and no sales, the source's loop was 14% busy at 138,000 blocks/s, and the target's 41%. Reading, hashing, ciphering and writing already ran on other threads.
- **Not timed by themselves:** the courier stays for 0.1 s after the traffic has fallen, so that a lull does not hand the cipher back to the loop. And a fetch leaves the last slots to the sales while the file grows.

## The pacer

[Q92](bugs/Q92-a-resync-yields-to-waits-that-it-does-not-cause.md) has the rule. Its two scripts, with b632c16a on an idle machine: beside stalls the resync keeps 61% of its speed, where it kept 5%. On disks of 15 ms it gets 6,400 blocks a second, where it got 900.
On a machine with a load of 80 the first still failed. Its epochs showed the queue behind each stall taken for an overload, and late echoes taken for a queue on the link. The first is mended, and the second is not.

A model with stalls of 50 ms, seven times a second, then held the window at one lot. The mean window over several seeds:

| Tried, each on top of the last | Lots |
|---|---|
| Savings for eight late epochs, where there were for one | 1 |
| Lulls counted in epochs, and not by the clock | 1 in four seeds of five. The lulls still saw under half of the stalls |
| Every epoch of a crawl counts as a lull | 2 to 6 in seven seeds of eight |
| Twice the share that is late anyway, and not one and a half times | 45 to 168 |

## What did not work

- **A limit on the deposits that are being written,** and syncing them eight times as often or never, showed nothing beyond the noise.
- **Shorter batches, sends and slices of the merge** did not either.
- **Smaller batches after a slow one,** the old guard for slow disks, seems to have made my first long reads useless: one pause of the target left 272 reads of 15 blocks under way. It now holds only while there are no clients.
- **A second connection** was not built again. The courier is no longer the limit on these machines, and the order between the lanes would need a fence.

## What stands in the way

- **At full size on 8 cores, the sales themselves.** Beside the old resync's trickle, the source's loop was already 96% busy, and p99 was 10 ms. The pacer stops at twice that, with the couriers under half busy. So the cost of a write on the loop comes next.
- **On 32 cores, the rule.** A fixed window moves 154,000 blocks/s, which is 2.2 times the limit, at twice the p99. The pacer hovers about that bound, and gets 100,000 to 135,000.
- **A visit for deposits first moves its segment's blocks out of the log.** A target with 200,000 of those fetched next to nothing for its first three seconds. After a split that was written flat out, that lasts for most of a small fetch.
- **With both nodes on one disk, that disk.** fio writes 3 GB/s to it for a few seconds, and then 520 to 580 MB/s. A diverged pair under the database's load needs 580 for its two logs alone.
