# A resync answers only for the delay that it adds

**Problem.** At full size, [the pacer with one bound](latency-bound.md) took 983 s where the one before took 295 ([the runs](where-the-time-goes.md#at-full-size)).
And in one trace its bound followed a starved event loop up to 98 ms.

*Busy* below is a shared machine of 32 cores with a load of 55 to 90, on which the nodes had priority. Both stores were on [thin](../experiments/thin), and a new disk took 4 million scattered blocks beside 15,000 writes/s.
Its latencies are mostly noise, which is the case in question. [A probe](../experiments/lulls) logged each epoch and could fix the window.

## The cause

In 25 s the old pacer spent 55% of its epochs at one lot and 33% at two. Stalls that had nothing to do with it came several times a second, and each cut the window and then held it for fifty times its length ([U500](bugs/U500-a-resync-yields-to-delay-that-is-not-its-own.md)).
Giving way bought nothing. With the window fixed at 48 lots, 168,000 blocks/s moved at a p99 of 8.6 ms. With the resync paused, p99 was 7 to 12 ms.

So the product could already move the 150,000 blocks/s that the target needs. The earlier estimate of 10 µs of the loop for a block was high: with no clients it is 3 µs on either node.

The runaway was [a long queue that went unseen](bugs/U501-a-resync-overlooks-a-long-queue.md).

## The rule

Only an experiment tells whose a delay is. So for a seventh of the time the resync keeps to its least pace, and the writes of these *lulls* teach it two things.

| | Is | Why |
|---|---|---|
| The bound | 3 ms, or the slowest write of every fourth lull, plus a quarter of that or of the lulls' p99, which counts up to 12 ms | A quartile of 16 lulls ignores a stall, and forgets a bad spell in two seconds |
| The allowance | One write in a hundred may be late, and one and a half for each that is late in a lull | Stalls that come anyway then cost nothing |

An epoch that overdraws the allowance takes an eighth off the window, and one that keeps within it adds a sixty-fourth. A write that takes twice the bound counts twice.
That replaces the median, the wait after a stall, the larger cut for a very late write and the exception for small windows.

**Some delay outlasts a lull,** such as a backlog, and the bound would follow it. So the quartile counts for at most one and a half times what it was at the least pace, or while the pair was level.
In the unit test a write of 4 ms then rises to 9.3 ms, and without that to 15.6 within 20 s.

**The node with the clients sets both directions.** In a divergence the other node sees only its own commit of each write, and not the loop in which the writes queue. It would also have sent through the first node's lulls.
So a node that feeds and fetches tells its peer its window. 0.3.0 does not know that message, and paces itself. Its gain was not timed by itself.

## Figures

Busy, 30 s each, in this order. The second half of each pair is the next 10 s with the resync paused. This is the rule's first form, which could save up four epochs of lateness, and without the shorter turns below.

| | Blocks/s | p50, ms | p99 | Paused: p50 | p99 |
|---|---|---|---|---|---|
| Before | 30,300 | 1.2 | 7.1 | 1.3 | 9.5 |
| Lulls | 79,700 | 1.8 | 9.0 | 2.4 | 12.4 |
| Before | 26,300 | 1.2 | 8.7 | 2.0 | 9.3 |
| Lulls | 71,600 | 2.0 | 10.6 | 1.4 | 8.8 |

**At full size,** once, on that machine and without priority: `full --real 18000000 --cases resync`. The pair was level in **229 s**, with the target's crash, and all 39 million blocks read back right.
But p99 was **26 ms**: 14 in the first half and 27 in the second, which ran beside a build and the test suite. It had been 2.6 ms for 3 s while apart. Nothing shows how much of that was the resync's.
The 983 s were on another machine, so the two do not compare.

**On an idle machine** of 32 cores: b751c9ee against b216be14, alternately. `cycle --fresh --traffic database --split 4 --phase 3` ran on half the cores, with a on the disk and b on tmpfs, and
`full --blocks 1500000 --real 1500000 --cases resync` on thin and the other half. The cores waited 1.5, 0.4 and 1.0 s for their host in the runs before, and 10.6, 0.4 and 3.5 s in those after.

| Each run | Before | Lulls and shorter turns |
|---|---|---|
| The database's fetch: p99, ms | 14.6, 14.4, 17.1 | 9.7, 14.0, 7.9 |
| its length, s | 2.7, 2.2, 2.4 | 4.0, 2.7, 3.4 |
| Its resync: p99, ms | 5.9, 5.3, 4.7 | 5.3, 4.8, 5.6 |
| its length, s | 1.2, 1.2, 1.0 | 2.7, 1.2, 2.3 |
| Diverged, with no fetch: p99, ms | 5.8, 4.7, 4.5 | **14.4**, 6.0, 8.9 |
| A killed peer returns: p99, ms | 8.1, 7.4, 6.4 | **334**, 5.9, 7.7 |
| 1.5 million blocks: s | 32.5, 25.2, 27.9 | 28.3, 27.7, 32.9 |
| their p99, ms | 4.2, 4.4, 4.4 | 6.9, 4.5, 5.0 |

So **a calm machine gains no speed.** There the goal of 3 ms sets the pace, at 54,000 blocks/s, which would level the full size in 330 s and not 120. The two figures in bold are of the run in which the host was busy, and were not traced.
An earlier comparison lost three of its six runs to time limits that were too short. Its one whole run with lulls had a fetch at 11.4 ms, against 6.8 and 9.8, and a resync from the disk at 134 MiB/s and 5.0 ms, against 145 and 5.6 to 6.0.

**On three cores** for both nodes, their file systems and the load, 1.2 million blocks took 46 s at a p99 of 18.5 ms. With 829a8b69 they took 90 s at 13.6. Each is one run, and other changes lie between the two.
So where the cores are short, twice the rate costs about a third more p99. The p99 of that pair with no resync was not measured, so this may be more than the quarter that the rule allows.

[A model](../experiments/lulls/model.rs) runs the real pacer for two minutes in made-up worlds, with six seeds. Each cell has the mean of the lots under way, and p99 in ms.

| World; its p99 with no resync | Before | Lulls |
|---|---|---|
| Calm; 1.4 | 25; 3.1 | 20; 3.0 |
| Near the goal; 3.5 | 7; 4.2 | 5; 4.1 |
| A stall every 2 s; 1.8 | 14; 3.1 | 13; 3.2 |
| Two stalls a second; 11.6 | 6; 11.9 | 17; 12.5 |
| Ten short ones; 6.9 | 2; 7.1 | 10; 7.7 |
| A slow disk; 12.5 | 73; 14.8 | 69; 14.9 |
| Stalls from ten lots on, beside others that fill 0.8% of the time; 1.9 | 6; 9.1 | 8; **19.5** |

**The model shows two more prices.** A calm machine loses a fifth of the rate, mostly to the lulls. And where stalls nearly fill the slowest 1% anyway, the allowance lets the resync's own tip p99 into them.

## Long turns

Samples of `perf` were joined with the trace's turns, at a fixed window of 40 lots. Two things made most of the turns of over a millisecond.

| Where | Of the samples in such turns | Change |
|---|---|---|
| The source, looking ahead in the map | 51% | It walked the claim from its start, through 35,000 runs. It now seeks, and loads pages for 32 batches at most |
| The target, settling a visit's 10,000 deposits | 66% | Seven operations on sets each sifted the blocks, which are nearly always a subset. And each run was shown to watchers, though there were none |

The turns were not traced again afterwards. Checksums were 21% of the source's loop and 13% of the target's, and have moved to the disks' threads.

## What a new disk waits for

The probe stamped each batch of `resync --cases fill --blocks 600000`, on the busy machine. The window has 16 batches. Nothing was changed.

| Source; target | MiB/s | Of fio's | Batches being read; on the link; waiting at the target; being written |
|---|---|---|---|
| Disk; tmpfs | 719 and 689 | 0.44 and 0.30 | 3; 4; **6 to 7**; 1 |
| tmpfs; disk | 946 | 0.64 | 1; **6**; 1; 5 |
| One disk | 665 | 0.79 | 4; 4; 0; **7** |
| The same, another run | 320 | 0.38 | 3; 2; **8**; 3 |

- **A target on tmpfs waits for its file to grow.** `fallocate` took 1.3 of the 3.4 s, and fio's file is written beforehand. That is the rig of the published 0.24.
- **Near 1 GB/s the batches queue for the link,** which is one TLS stream with one thread on each side. A faster disk cannot reach 0.8.
- The slow run stood still four times for 0.4 to 1.2 s, on a disk that others were using. That was not traced.

## Wrong guesses, and what was not done

- **That the share of late writes alone would do.** With a bound a quarter above the quartile, the model's noisy worlds used a fifth of the room that their p99 had. So the quarter is now of the p99.
- **That saving up lateness would ride out bursts.** Four epochs' worth gained nothing in the model. In a real fetch it let the first, quick growth shoot to 74 lots and stay for 0.4 s.
- **That 3 ms above the usual is always enough.** The simulator's resync onto disks of 10 ms then took 8.7 s, and its test allows 7. The quarter no longer has that cap. All figures of real daemons above are from before this.
- **A short phase gains nothing.** The allowance needs several seconds of lulls. And one traced fetch began with 0.2 s of 12 ms writes at one lot, which is the meeting's, and set the p99 of its 2 s.
- **A fifth of the disk beside saturating clients** was not worked on.
