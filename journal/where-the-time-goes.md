# Where the time goes

The main job is a durable write at 15,000 a second, through a split of 20 minutes and what follows it. Until now its figures came from phases of four seconds, and
their causes from reading the code. These runs are long, and each cause is measured. Each figure is one run, unless it says otherwise.

[A later table](resync-at-speed.md) has the present resync.

Two questions were written down before any machine was borrowed:

1. Does the main job work at full size, with 18 million real blocks on one side and on both, and where does its time go?
2. Which of its figures change when each node has its own kernel and disk, with a network between?

## The instrument

With `$TWINVOL_TRACE`, the event loop records each level of the write path as it changes: commits, places in the feed, saves, turns and bytes.
`twinvol-bench --trace` joins both nodes' records with the load's, and walks back from each reply along whatever came last.
[The benchmark's page](../docs/benchmark.md#where-a-writes-time-goes) explains the stages. They add up to the latency.

- **Histograms for each stage were the other choice.** They cannot say what the slowest 1% waited for, and would count both of two commits that run side by side.
- **The core only answers questions** (`Node::levels`), so it has no clock and no new state but one place in the feed.
- **A wrong first try:** every unbroken run of long turns counted as computing. On a busy loop that swallowed whole waits for the disk. It is now one turn, or two, and still an upper bound.
- **It costs** 0.1 to 1.0 µs of the loop's 34 for each write, in three alternate runs at 15,000/s, and nothing that showed in the latency.

Below, "typical" is the mean of the writes between the 45th and 55th percentiles. "Disk" is commits and saves on either node, with the waits for earlier ones.

## The table, before the speed work of 0.4.0

This is af44410a, whose write path is 8fc41983's. Each run had a virtual machine with 8 cores of an AMD EPYC and 32 GiB, whose host took the stated share of its time.
No machine here has the 74 GB that one side's split needs. So both stores were on [a file system in memory](../experiments/thin) that keeps a block of the load in 12 bytes.
It has no flush, and so shows the product's own limits, and not a disk's. The crashes are SIGKILL.

    twinvol-bench --binary twinvol-on-thin --plain-blocks --trace full --real 18000000 --cases resync --paced
    twinvol-bench --binary twinvol-on-thin --plain-blocks --trace full --real 18000000 --cases diverged

| Phase; the host's share | Took, s | Limit, s | Half; 90%; all, s | p50; p99, ms | The typical write, ms | The slowest 1%, ms |
|---|---|---|---|---|---|---|
| Split on one side, at 15,000/s; 14% | 1,201 | 1,200 | | 1.7; 823 | computing 0.9, disk 0.4, client 0.4 | 1,844: **backlog** behind a queue of 264 |
| Its resync, with a crash of the target; 6% | **295** | 52 | 153; 264; 295 | 10.3; 33 | computing 4.9, disk 2.5, link 2.2, client 0.7 | 37: **link 18**, computing 9, disk 8, client 1 |
| Split on both sides, flat out; 5% | 256 | 142 | Both have half by 122, and all by 262 | 7.4; 15 | queue 3.0, computing 2.5, client 1.3, disk 0.6 | 27: **queue 21**, computing 3, disk 2 |
| Its fetch, with a crash of both; 5% | **285** | 93 | a: 190; 258; 280. b: 168; 269; 285 | 9.8; 28 | link 3.6, computing 3.6, disk 2.0, client 0.6 | 33: **link 21**, computing 6, disk 5, client 1 |
| That fetch on another machine; 21% | 447 | 93 | a: 210; 385; 420. b: 270; 430; 447 | 17; 169 | link 6.3, computing 6.2, disk 3.5, client 1.1 | 215: computing 61, queue 58, link 38, client 34, disk 25 |

The flat-out split has 512 writes in flight, and its latencies are of its second half. In a fetch only a has a client. The queue is the wait to be logged.
A node admits 4,096 writes of four connections, and the rest pile up in the client as a backlog. These runs cannot tell the sweep's ration from a loop that is full, except where the loop was mostly idle.
I first took every queue for the ration. A probe in the store then showed a long one with no refusal at all, and a loop at 99%, so the table now has the loop's share during each write.

The last run read back all 147 million blocks of the volume and the copy on both nodes, and all were right. Its peak memory was 367 MiB.
The other two were stopped while reading back, after 13 and 17 million right blocks of one node.

| Up to the 90% | Loop computing | Disk busy | Committing | Saving the memo | Written; read; sent, MB/s |
|---|---|---|---|---|---|
| Split on one side | 89% | 92% | 76% | 35% | 182; 72; 0 |
| Resync, source | 97% | 98% | 80% | 42% | 153; 311; 313 |
| Resync, target | 79% | 97% | 44% | 26% | 420; 55; 0 |
| Split on both sides | 94% | 98% | 84% | 30% | 557; 226; 0 |
| Fetch, a | 91% | 99% | 77% | 50% | 462; 332; 302 |
| Fetch, b | 77% | 99% | 51% | 26% | 453; 361; 263 |

These run side by side, so they do not add up. A loop waits for the rest of its time, and its turns grow with the load, so a high share alone does not mean that it is full. "Disk busy" only means that some operation was under way.

**The limits.** fio on these machines' real disks reads 1.47 GB/s and writes 1.99 GB/s in sequence, and makes one durable write in 0.145 ms. A resync must read 73.7 GB beside the clients' 61 MB/s,
which takes 52 s. In a fetch each disk must also write as much, beside the same load, which takes 93 s. The limit of a split that is written flat out is the floor's rate there with one node in memory,
126,600 writes/s. A write's limit is two durable writes in series, 0.3 ms. The floor itself, on one real disk there, had 2.5 ms at 15,000/s, and a p99 of 5.1.

**Why the last were last.** No phase has a long tail: the last tenth of the blocks takes 4 to 11% of the time, and the two nodes end within 6%. The machines are busy, and what is busy is each node's one event loop.
The slowest writes wait for others. In a resync or a fetch they stand behind its bytes in the one TCP stream, since that link has no delay of its own. In a split they wait to be logged.
The paced split's whole tail is one spell of ten seconds in which the host took a third of the time, and the node fell behind.

## The largest runs on a real disk

The same machines have 24 GB of disk. Node a was on that, b on 16 GB of tmpfs, and the data was incompressible: `full --paced`, with `--blocks` and `--real` as below. Every block read back right.

| Phase | Took, s | Limit, s | Half; 90%; all, s | p50; p99, ms | The typical write, ms | The slowest 1%, ms |
|---|---|---|---|---|---|---|
| Split of 2.7 million | 180 | | | 3.7; 34 | disk 2.6, computing 0.6, client 0.5 | 49: disk 27, computing 12, client 10 |
| Its resync | **191** | 8 | 148; 186; 191 | 5.2; 211 | disk 3.0, computing 1.5, client 0.6, link 0.2 | 278: **b's queue 106**, leaving b 76, queue 67 |
| Split of 1.3 million a side, after a crash | 47 | | | 17; 4,574 | disk 10, computing 5, client 2 | 4,622: **backlog** behind a queue of 281 |
| Its fetch | **104** | 7 | a: 50; 76; 84. b: 64; 98; 104 | 29; 4,313 | computing 15, disk 7, link 5, client 2 | 4,374: backlog behind a queue of 215 |

In the resync, b had no disk to wait for and its loop was 37% busy, but it rationed the feed. Node a left it as too slow ten times, and each time nothing was fetched for 10 s.
Each store here was filling most of a small disk, which caps the log. The same resync of 500,000 blocks into 3 GB did not show it.

## A database, with phases of a minute

`cycle --fresh --traffic database --phase 60 --split 120`, with a on the real disk and b on tmpfs. The host took 7%, and every block read back right.

| Phase | Took, s | Half; 90%; all | p50; p99, ms | The typical write, ms | The slowest 1%, ms | a's loop; commits; saves busy |
|---|---|---|---|---|---|---|
| Connected | 120 | | 4.7; 22 | disk 2.2, computing 1.2, link 0.9 | 26: disk 10, computing 6, link 5, client 4 | 78; 93; 85% |
| Separated | 119 | | 2.6; 9.8 | disk 1.8, computing 0.5 | 12: disk 8, computing 3 | 75; 94; 86% |
| Resync | 5.8 | 3.8; 5.3; 5.8 | 13; 34 | disk 5.3, computing 4.4, link 2.5 | 55: **b's queue 32**, computing 10, disk 8 | 88; 90; 91% |
| Fetch | 13.4 | 5.8; 12.2; 13.3 | 46; **663** | computing 13, link 12, disk 11, client 7 | 674: **backlog** behind a queue of 156 | 92; 86; 82% |
| Diverged | 60 | | 8.8; 25 | disk 3.6, computing 3.3, link 1.5 | 30: link 11, computing 10, disk 8 | 88; 91; 92% |

On a real disk, commits and saves each run back to back, so a write pays for about one and a half of each. After a minute of writing on both sides the fetch falls behind the sales, which phases of four seconds never showed.

## Two machines

[two-machines](../experiments/two-machines) ran twice, on two pairs of such machines, with a fresh volume on each one's own disk and 15,000 even writes/s.
Their network is a tunnel in user space: round trips of 2.4 and 2.2 ms, and 138 and 210 MB/s. Their hosts took 4 to 21% of the time on average, and up to half for minutes.
The second pair was tried for that reason, and was no better. So these figures show what a bad day does, and are no measure of two real servers.

| | Both nodes on the first machine | First pair | Second pair |
|---|---|---|---|
| One write in flight, p50, ms | 1.5 | 4.1 | 10.5 |
| the floor's | 0.54 | 2.3 | 3.2 |
| 15,000/s, p50; p99, ms | 4.2; 13 | 13.5; 1,115 | 60; 2,879 |
| the floor's | 2.5; 5.1 | 4.3; 59 | 24; 2,538 |
| 128 in flight, writes/s | 29,600 | 14,500 | 12,500 |
| the floor's | 83,900 | 44,700 | 15,900 |
| A database, p50; p99, ms | | 384; 5,385 | falls behind by 24 s |
| Separated for 100 s, p50; p99, ms | | 1,276; 10,662 | 3.4; 16 |
| Its resync, s | | 386 | 88 |
| its limit, from what the link has to spare | | 77 | 40 |
| its p50; p99, ms | | falls behind by 140 s | 26; 1,346 |
| The fetch after 50 s on both sides, s | | 159 | 128 |
| its latency | | falls behind by 66 s | falls behind by 27 s |

The floor ran minutes after twinvol, and the hosts' load changed meanwhile. No pair split by itself, and no block was wrong. What changes with two machines:

- **A lone write pays one round trip more,** as the floor's does, on the first pair. On the second it paid four, which was not traced.
- **A database's 145 MB/s does not fit a link of this width.** That is the network's limit.
- **With slow wake-ups a node falls behind, though neither its disk nor the link is full.** On the first pair that happened even while separated, with the loop 64% busy, which points to the sweep. The disk was at 190 MB/s, where fio does 70,000 random writes a second.
  The resync then takes every write for late, and stays at 3 MiB/s until the load ends.

## The table, after

### At full size

The same runs of 3b7cef93, on other machines of the same kind, whose hosts took 5 to 7% on average. The one-sided split was written flat out this time. Each is one run, and they did not alternate with those above.

| Phase | Took, s (before) | Limit, s | Half; 90%; all, s | p50; p99, ms (before) | The typical write, ms | The slowest 1%, ms |
|---|---|---|---|---|---|---|
| Split on one side, flat out | 222 | 142 | Half by 107 | 5.8; 14 | queue 3.1, computing 1.8, client 0.7, disk 0.3 | 16: **queue 12**, computing 2, disk 1 |
| Its resync | **983** (295) | 52 | 436; 877; 983 | 2.4; 12 (10.3; 33) | computing 0.9, disk 0.7, link 0.5, client 0.3 | 17: computing 6.5, disk 6.0, client 2.7, link 2.2 |
| The fetch of both sides | **97% after 1,166** (285 and 447) | 93 | Half by 641 | Stopped before its report | | |
| 2.7 million on a real disk: resync | 104 (191) | 8 | 52; 93; 103 | 2.5; 7.9 (5.2; 211) | disk 1.2, computing 0.7, link 0.4, client 0.2 | 21: b's queue 7, computing 6, disk 4, client 3 |

Both resyncs read back right on both nodes, and neither node left the other. Up to the 90% of the full one, the source's loop was 91% busy and the target's 71%. The source was committing for 78% of the time and saving for 58%, and sent 137 MB/s, of which 61 were the clients'.

**At full size the round bought a third of the p99 with three times the length.** The slowest writes no longer stand behind the resync on the link: 2 ms, where it was 18. But the resync now moves 75 MB/s, where it moved 250, and ends after 0.82 of the split.
The likely cause is [the pacer's bound](fetch-tail.md), which these machines nearly use up without any resync. That was not tested by itself. The short cycle below does not show it. There is still no long tail.

With phases of a minute, the database's fetch took 26 s (13) with a p99 of 266 ms (663), and its resync 13 s (5.8) with 112 ms (34). In that fetch a left b once as too slow. In both, a's loop was 98 to 100% busy during the slowest writes, and b kept them waiting 45 to 76 ms for room.
The host took 12% in the first four minutes, and "connected" then had a p99 of 377 ms, with the loop at 100%. Diverged, with a quiet host, it was 15 ms (25).

### The lived-in cycle, on an idle machine

8fc41983 against dcc6f851, alternately, three times each, with [the benchmark's commands](../docs/benchmark.md#this-release) on 32 cores. Both are plain release builds, and only the later one was traced. The cores waited under a second for their host in every run.

| | 8fc41983, each run | dcc6f851 |
|---|---|---|
| The database's p99, ms: connected | 25.4, 2.6, 2.8 | 2.8, 3.6, 2.5 |
| separated | 3.7, 3.8, 3.2 | 2.8, 2.7, 3.2 |
| resync | 11.8, 7.5, 7.1 | 5.8, 5.4, 11.4 |
| fetch | 26.1, 14.9, 14.0 | **44.7**, 9.9, 9.2 |
| diverged | 25.6, 8.1, 8.0 | 5.8, 6.0, 6.0 |
| copy held | 777, 4.3, 4.3 | 4.0, 3.3, 3.9 |
| rejoin | 19.1, 45.8, 6.9 | 5.6, 5.1, 5.7 |
| Time to level, s | 3.0, 2.3, 2.3 | 1.8, 2.1, 2.9 |
| One write, p50, µs: leader | 1,177, 1,386, 1,067 | 958, 839, 1,022 |
| follower | 1,126, 912, 984 | 916, 916, 1,000 |
| separated | 508, 445, 460 | 458, 434, 420 |
| 15,000 even writes/s, p99, ms | 4.2, 5.6, 7.0 | 5.7, 5.5, 6.3 |
| Saturated, thousands a second | 44, 47, 41 | 50, 48, 44 |
| with b in memory | 64, 72, 60 | 68, 67, 74 |

Connected, the follower's write, the even load and saturation with b in memory are within the earlier commit's range, so they count as no gain. The stages of the second run:

| Phase | Took, s | Half; 90%; all | The typical write, ms | The slowest 1%, ms | a's loop; commits; saves busy |
|---|---|---|---|---|---|
| Connected | 8 | | disk 0.9, computing 0.3, client 0.2 | disk 4.6, computing 1.3, client 0.4 | 90; 89; 87% |
| Separated | 10.8 | | disk 1.0, computing 0.3, client 0.2 | disk 1.8, computing 0.9, client 0.3 | 84; 91; 77% |
| Resync | 1.9 | 0.9; 1.7; 1.9 | disk 1.7, computing 0.7, link 0.3 | **disk 4.7**, computing 1.1, link 0.3 | 92; 91; 83% |
| Fetch | 2.7 | a: 1.0; 2.3; 2.6. b: 0.9; 1.9; 2.2 | computing 2.4, disk 0.8, link 0.5 | **computing 6.7**, link 1.7, disk 1.6, client 1.1 | 97; 88; 90% |
| Diverged | 4 | | computing 1.4, disk 0.9, link 0.4 | disk 2.7, computing 2.0, link 2.0 | 96; 89; 90% |

### The release, beside three earlier builds

143aab1f has [lulls](lulls.md), [brief turns](lighter-turns.md) and [hashes on the disks' threads](off-the-loop.md). It took turns with the others on an idle machine of 32 cores, three times, with
[the benchmark's commands](../docs/benchmark.md#this-release). All are plain release builds, and none was traced, so the stages above are the latest. Its third round waited 13 s for the host, and all others under 1.5.

| Lived-in, b on tmpfs; each run | 829a8b69 | 143aab1f |
|---|---|---|
| The database's p99, ms: connected | 29, 151, 3.0 | 2.5, 3.8, 2.3 |
| separated | 211, 75, 3.3 | 4.5, 2.7, 2.8 |
| resync | 7.6, 5.3, 9.5 | 5.8, 6.0, 5.3 |
| fetch | 66, 14.8, 8.7 | 19.1, 8.6, 13.4 |
| diverged | 5.6, 6.9, 5.2 | 4.7, 5.1, **85** |
| copy held | 3.7, 8.6, 4.1 | 11.1, 4.0, 9.4 |
| rejoin | 5.2, 26, 5.6 | 12.5, 6.0, 8.1 |
| Time to level, s | 2.2, 1.9, 2.9 | 2.6, 1.8, 2.0 |
| The fetch, s | 3.5, 2.4, 3.2 | 3.7, 4.0, 4.4 |

**The p99s' ranges overlap in every phase, so this shows no gain,** and the fetch is longer. The earlier build's slow first phases were not traced; it had 2.8 ms there in the runs above.

The older two cannot open a forged store, so these have fresh volumes, and both nodes on the one disk. They had one turn of `write-path`, and the release two.

| Median (worst) | `baseline` | 0.3.0 | 143aab1f |
|---|---|---|---|
| The database's p99, ms: connected | 11.3 (18.4) | 8.5 (8.9) | 6.6 (6.8) |
| separated | 3.3 (4.2) | 5.3 (6.2) | 5.2 (5.8) |
| resync | 7.1 (9.3) | 14.7 (15.3) | 12.5 (13.4) |
| fetch | It keeps no replicas | 24 (32) | 22 (40) |
| diverged | 21 (24) | 986 (2,365) | **2,157 (5,528)** |
| copy held | 64 (561) | 1,173 (1,886) | **1,908 (5,302)** |
| rejoin | 7.6 (11.2) | 84 (239) | **382 (4,848)** |
| Time to level, s | 4.2 (4.7) | 2.5 (3.0) | **6.1 (6.1)** |
| One write, p50, µs: leader | 575 (645) | 966 (979) | 849 (1,539) |
| follower | 623 (624) | 1,053 (1,221) | 930 (1,238) |
| separated | 321 (347) | 521 (529) | 473 (594) |
| Saturated, writes/s | 59,000 (53,900) | 34,200 (34,100) | 45,400 (40,700) |
| with b in memory | 64,900 (58,200) | 51,900 (48,900) | 69,400 (62,000) |

**The first version is still the quickest for one write,** and on one disk. A divergence with replicas puts four times the database's load on that disk, and both later builds then fall behind.
The release did so in two runs of three, and further than 0.3.0, which was not traced. Its resync takes over twice as long there, for a little less p99.

## What stands in the way

- **In the worst phase, the one event loop.** Both loops are 97% busy in every run's fetch. In the worst run the slowest writes spent 27 ms before the node even read them or in the client, 13 in its turns and 8 on the link, and 1 on the disk.
- **In a resync on an idle machine, the disk:** commits and saves run back to back, beside the resync's reads.
- **At full size, the pace.** A fixed window moves 168,000 blocks/s, which would meet the target, but at a p99 of 8.6 ms. The goal of 3 ms holds a calm machine to [54,000](lulls.md#figures).
- **Three syncs in a row** in a divergence, which cost about 4 ms of p99 with no fetch at all.

## What did not work

- **`full --power --compact` is too slow for the full size.** Its disk is ext4 on a loop device on FUSE, which serves one request at a time. Once the sweep began it took 4,000 to 8,000 writes/s, and was stopped at 3 million blocks.
  A million blocks on one side, with both power losses, read back right. That resync took 813 s, beside a load that the disk could not carry.
  It also could not run its second case, since the daemons were started in the first one's mount namespace. That is fixed.
- **The benchmark aborted when a pair split in a divergence's fetch,** which may have been [the panic whose message was lost](floor.md#the-round). It now counts those, and keeps any message in `failure.txt`.
- **zram** would have held compressible blocks on a real block device, but these machines do not allow one to be made.
- **Reading back in the load's order** loads a page of the map for each block, and did 40,000 a second. It now goes in the order of the blocks.
