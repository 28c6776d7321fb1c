# The flap storm

## One design for one machine and for a thousand

The machines allow no remote shell, so nothing can direct the drill. Each *room* (a node and its client)
derives its part from the seed and follows the clock. On one machine the same rooms are threads, so the local
run tests nearly all the code that the large one uses. The benchmark's load was not reused: it ends at its
first broken connection and checks no reads as it goes. The drill's blocks and the benchmark's plot are.

Resyncs are timed from the nodes' logs. Many last under a second, and polling 620 nodes for their status that
often would have been a load of its own. The price is that the drill depends on a dozen log lines; the small
storm in `make test` fails if it no longer sees splits and resyncs.

## Runs of the first design

All with 310 pairs and 15,170 writes/s, each once, on a 32-core virtual machine that other jobs were using.

| Run | Flaps | p50, p99 before | p99 in resyncs | Slowest | Level | |
|---|---|---|---|---|---|---|
| 1. Disk | 40 | 78 ms, 3.8 s | 6.2 s | 27.7 s | 46 s | **Failed**: one read got EIO |
| 2. Disk, inline submission bounded, slots gathered | 40 | 45 ms, 650 ms | 3.9 s | 11.0 s | 14 s | Passed |
| 3. Disk, scrub off, the EIO fixed | 5 | 10 ms, 150 ms | 490 ms | 2.3 s | 2.6 s | Passed |
| 4. tmpfs, scrub on | 5 | 0.6 ms, 1.5 ms | 250 ms | 750 ms | 0.6 s | Passed |

No run lost a write, gave a wrong read, needed a full copy or diverged with one writer. Run 2 did not have
the fix for the EIO, so its passing shows only that the failure is rare; a simulated incident holds the fix.

With the machine's budget ([sharing.md](sharing.md)), at 6ca9b05 on an idle machine, the disk run gave a p99 of 134 ms before and
216 in resyncs, a slowest write of 1.22 s, and level in 20 s. Part of that gain is the idle machine. Memory is in [cheap-nodes.md](cheap-nodes.md).

On separate machines the drill ran three times on 20 and three times on 100 with 5 to 14 flaps, where what broke was the pacing.
Then it ran with all 40 flaps on 20, 100, 120 ([ceiling.md](ceiling.md)) and 400. None lost anything.

## What broke at scale

- **The disk, before any flap.** A lone write is two disk writes on each node, data and record, and a pair at
  24 writes/s has nothing to batch. `/proc/diskstats` showed 62,700 writes/s and the device always busy.
- **A full device queue stopped the event loop**, and split pairs. Nodes logged "this process was paused" 245
  times in run 1 and 4 times in run 2, three of those during the read-back. See [bugs-found.md](bugs-found.md).
- **A pair's only writer could not read its own blocks**, after a brief split and then a cut. Also there.
- **The scrub, probably.** Runs 1 and 2 both have a tenfold hump in latency 60 s after the nodes started, with
  no cut near. That is when every scrub ends its rest, and 620 of them at 2 MiB/s want 317,000 reads a second.
  Run 3, without it, was at most 390 ms through the same time. It was also a later commit.
- **Pacing each resync by its own clients does not protect 300.** On tmpfs, p99 rose 160-fold and the CPU
  was full, while the resyncs used 0.6 s of the 60 allowed. The likely reason is that a pair with a write
  every 40 ms gives the pacer hardly a sample, and counts as idle after any gap of 100 ms.
- **Memory after a restart or a heavy load.** A new idle node has 13 MiB, but after run 2, 24 of 620 kept
  over 32. Of the 48 pairs that passed 32 MiB at any time, 32 had been killed. Single samples showed 146 and
  258 MiB, the latter just after a restart. On a small storm, `MIMALLOC_PURGE_DELAY=0` took the median idle
  node from 22.6 to 18.0 MiB; its cost at peak was not measured. Fixed later: see [cheap-nodes.md](cheap-nodes.md).

## On 400 machines

Requests for 1,000 machines (twice) and 620 were refused. The figures are in [the record](storm-runs/first-design.md).

- **Eight of the 80 pairs that were never cut split, nine times in all.** No smaller run had shown this. Two of the eight had two
  writers, and so diverged and needed a `resolve`. The splits came at unrelated times, one of them before the first flap, and mostly on machines
  that were a third busy. Some pair or other stalled for 0.2 to 0.9 s throughout the run (the plot's grey line). Six of the eight waited over 0.88 s,
  about the link's timeout plus the 200 ms for a redial, so a new connection seems not to have got through either. That points to the network or to a
  paused machine rather than to twinvol, but **it is not proven: the drill kept logs only for a broken promise.** It now keeps them for this too.
  A site with such stalls needs a longer link timeout, and pays for it at each real cut ([link-timeout.md](link-timeout.md)).
- **p99 in resyncs was 7.3 times that before, and 84 of 112 pairs missed.** I had expected the busy pairs to miss, and the others to pass as in the rehearsals.
  But these machines were quiet, with a p99 of 2.8 ms where the rehearsals had 16 and 38, and that noise had been hiding the start of each resync.
  A resync lasts 2 s, so a 20 ms stall at its meeting is 1% of its writes. Without the plot's slots that hold a heal or follow a blip, the median pair has 1.3 times, not 3.6.
  So the thing to shorten is the meeting and the first moments on a new connection, not the pace. The worst pairs, at 100 times, look like those stray stalls.
  The figure for the whole is also weighted to the busy pairs, which resync for far longer, on machines that are nearly full.
- **Idle memory after the storm was up to 58 MiB** on 40 nodes, which is the number that had taken 5,000 writes/s over 300,000 scattered blocks.
  Their map, at about a block for each leaf, and a heap that has held a backlog are the likely causes. Under load it stopped growing halfway through the storm.
- **An idle resync can be slow there.** In a run on 120 machines, one `resolve` moved 1.8 GiB in 79 s with no clients, where others took under half of that.

## The question for separate machines, on the second design

On one machine all nodes share a scheduler and a disk, and their link is a virtual cable with a round trip of 0.1 ms. So a run there cannot say:

1. With its own core, disk and network, and 1,000 to 5,000 writes a second, does any pair notice the other 499?
2. The only writer now leaves its link after 30 ms, not 700. Does that split sound pairs? The first design had 8 such splits among 80 uncut
   pairs, which no run of 120 machines or fewer had shown, and which nothing explained.

Twenty machines show whether the storm itself works there, and whatever happens to every pair. The rare splits, and the first question, need
the full 500 pairs, once.

The first rehearsal left three splits that no probe explained. A second asks what TCP and the node's own thread were doing at such moments.
A third asks whether the new probe explains those, and whether the mended pacer spares a busy pair.
Their records were lost. A fourth, also on 20 machines, asks the same, and whether the results of 1,000 machines will be small enough to collect.

[That one](storm-runs/20-machines.md) had 10 flaps, and its one split of an uncut pair was explained. A machine's results came to 19 KB at most. It showed two faults of the storm:

- **The new probe was blind.** It followed the machine's counts of TCP packets, and saw no stall even where the others saw 100 ms. The tunnels there seem to use TCP
  too. It now asks the kernel about the link's own socket.
- **"Level after 37.5 s" was a pair that had been level after 3,** and had then split for 60 ms. The report now gives both times, each against the 30 s.

## On 500 machines

1,000 machines were asked for, and 500 were the most to be had. So the one run had 250 pairs, of which 150 were cut, with the defaults of `twinvol-storm machine`.
Each node had a virtual machine with one core, and a `patience` of 30 ms. The code was that of 272aa20e, with c1967df9 to e6ce7f95 on top. Beside [the report](storm-runs/500-machines/report.md) are a line for each pair, for each split without a cut,
and for each stall of those pairs' machines. It took 181 core-hours.

**No pair seems to notice the others.** The median pair's p99 before the storm was 17.5 ms among 250 pairs, and 18.3 among 10. Uncut pairs at 1,000 writes/s
had 17.2 ms before the storm, and the same over the whole run. They split 1.0 times a second before it, 0.7 in it, and 0.4 after it.

**The short patience does split sound pairs,** once in 130 s each, which left them alone for 0.04% of the time. The report's 501 splits count by node, and its list of 502 by pair.

| Within 60 ms before a split | Splits |
|---|---|
| A machine had stood still | 206 |
| If not, the probe's packets were held up | 294 |
| If not, TCP got no acknowledgement | 1 |
| Nothing | 1 |

The stalls' median was 48 ms, and 489 of them lasted 30 or more. Many lasted about 100 ms, which looks like a host that throttles. The same rule would explain a split
at 2.8% of all moments (8.9% for the worst pair). That is too low by a little, since only each probe's 200 longest stalls are kept, and those near a split.
A probe shares its core with the node, so it cannot tell a host that stalls from a core that is full.

The last split is pair 164's, at 35.844 s. Its record has a round trip of 55 ms that begins 1 ms *after* it, and the peer logged the close 36 ms late. Of overlapping round trips
the probe keeps only the longest, which may have dropped the one that came before. It stays counted as unexplained.

What else it showed, none of which is fixed:

- **A resync on a full core backs its clients up.** Pairs 130 and 70 had p99s of 106 and 482 ms before the storm, and of 1.5 and 1.0 s in resyncs, with no stall to match.
  They were level in 4 s of the 30 allowed, so the pacer had room to yield. My guess is that the queue stood in front of the node, where the pacer does not see it.
- **Of the cut pairs at 1,000 writes/s, 48 of 122 had over twice their p99 in resyncs.**
- **A follower that is the only writer usually leaves one copy of blocks in flight:** 58 of 75 did, and no pair that wrote on its leader. The leader has applied writes
  that the writer never got back. It happens once, presumably since the writer leads from then on.
- **Two nodes gained over four generations for each split,** at most 4.27. That one had diverged.
- **A node took 27% of its core before the storm, where the first design took 9%,** and the median p99 was 17.5 ms against 2.8. These were other hosts, and that design's
  rehearsals had 16 and 38 ms.
- **A node is not idle just after its load.** On one machine, such a node took 1.7% of a core with the scrub, and 1.4% without. It was still writing 45 s later,
  as the sweep emptied its log.

## On one machine, on the second design

These ran on 32 cores of a crowded host: the two of 310 pairs at aa9f1df3, and the third at a2837665. [cheap-nodes.md](cheap-nodes.md#cpu-and-threads-on-the-second-design) has what was tried against the cost.

**[310 pairs on tmpfs](storm-runs/310-pairs-tmpfs.md)** took 1,117 µs a write, from 1,640, and 78% of the machine, from 83%. The latter counts the time that the host withheld.
Latency was far worse than the 174 ms of an earlier run, and worst *before* the first cut, which makes its ratio for resyncs meaningless. The probe's own thread once stood still for 2 s.
The stores were then growing towards 28 GiB of memory that the machine had never touched, on a crowded host. That is a guess, and a regression is not ruled out.
The ten uncut pairs split 30 times, and the probes explain 6. Two probes on 32 cores do not see a stall of one core.

**[310 pairs on the disk](storm-runs/310-pairs-disk.md)** were meant to leave it half idle, at a tenth of the load. They did not. It took up to 48,000 writes a second for the clients' 1,500,
and was 97% busy throughout; alone, it makes 76,000. A write that a lull follows also costs each node a trailing memo, a commit that vouches for it, and two superblocks.

That run **failed**, with two connections that broke for no known reason. The mistake was the storm's. Node 243a was due to lose its power at 54.0 s, and 287a to be killed after 109.6 s.
The storm dated each break by its client's next request, at 56.9 and 111.9 s, and allows 2 s. Those clients made 1.5 requests a second.
16 pairs at 4 writes a second in all showed five such breaches, and none once a break was dated when it is seen. The large run was not repeated.
At so low a rate a second writer may never write alone, which the storm still reports as `NotHeld`.

**[31 pairs on the disk](storm-runs/31-pairs-disk.md)** made 11,000 to 21,000 writes a second, with their neighbours', on a disk that manages 51,000. They met the targets for one writer.
Every pair missed the one for resyncs, at 24 ms against 4.3. The report's CPU of the machine is mostly the neighbours'.

## 500 pairs: the question

The short patience split 88 of 90 sound pairs on real machines, and the default has since become 700 ms. One machine cannot say what that does: its nodes stall together,
and its network never does. So, for the required 500 pairs, of which 300 are cut 40 times:

1. Does the default split any of the 200 uncut pairs? If so, had their machines stalled?
2. Does a pair notice the others? Each machine has cut and uncut pairs, so the uncut ones' latency in the storm, beside that before it, says so.
3. Does `fleet status` of 1,000 nodes, over a real network, answer in 2 s throughout?

Ten pairs on each two machines make 100 machines, and the office has one more. A rehearsal sized them. At the earlier run's load, 14,000 writes/s for ten pairs, two machines of
4 cores had a p50 of 75 ms and the busy pair fell behind. Two of 8 cores had 24 ms, while their host withheld up to half of the time. Machines so full would answer none of the questions.

So the run had 100 writes/s for most pairs and 1,000 for every tenth, on 4 cores. A storm of five flaps first showed that all machines carried that.

## 500 pairs: the answers

[The record](storm-runs/500-pairs/report.md) has the conditions. It took about 130 core-hours with its rehearsal. Nothing was lost or misread.

**1. The default splits pairs whose machines limp.** 46 of the 200 uncut pairs split, 332 times. I had expected a few stalls of over 700 ms, but no probe saw one of over 500.
Each was the rule that long waits add up: the only writer left a peer that "answers, but too slowly". In 313 of them, the host withheld more from the peer's machine than from the writer's.
The probes had stalls for over half of the patience before each, as they had at 1.4% of all moments (15% for the worst pair). None of the 19 pairs with two writers split.

| The host withheld, from the worse machine | Couples of machines | Uncut pairs that split | Splits | Median pair's p99 but for cuts, ms |
|---|---|---|---|---|
| Under 10% | 8 | 3 of 31 | 8 | 25 |
| 10 to 20% | 22 | 13 of 90 | 30 | 63 |
| 20 to 30% | 13 | 15 of 49 | 95 | 80 |
| More | 7 | 15 of 30 | 199 | 115 |

The splits are rarer than with the short patience, one in 440 s of a pair against one in 130. But 309 were followed by the rest of 10 s, so the uncut pairs were alone for **2.2% of the time, against 0.04%**, and pair 314 for 69%.
That is what the guarantees say of a limping peer. Whether waits of 100 to 300 ms are worth ten seconds on one disk is a question for that rule, and was not reopened.
The same rule kept 19 cut pairs from being level for good within 30 s of the last heal.

**2. No pair notices the others' flaps.** The uncut pairs' p99 was 137 ms before the storm, and 106 within 2 s of the others' heals. They split 0.8 times a second before it, and 0.4 in it: a cut pair costs its machine less.

**3. `fleet status` took 1.03 s at the median, and over 2 s in 6 of 145 surveys,** at most 3.99. It never missed a running node. The six came within 40 s, in which no node was silent and the depots' machines were as usual.
So the office's own 4 cores were probably short, but it had no meter. It needs 1.5 ms of CPU for each node: 31% for the handshake's arithmetic, 28% for threads, their pages and the allocator, and 6% for JSON.
No one part would have saved the worst survey, so nothing was changed. One event loop in place of a thread for each node should gain about a quarter, and leaving out P-384, which no node chooses, 7%.

## 500 pairs again: the question

[The rule for leaving](leaving.md#machines-that-stall-now-and-then) has since changed, on a model that was made from the probes. Only machines that stall apart can say:

1. Does the default now split any uncut pair?
2. If so, what had its client suffered? The storm now records each wait of over 0.1 s. A split is needless if those took under a tenth of the minute.

A few couples of machines had most of the splits, so fewer machines might miss them all. The run is therefore the same: 500 pairs on 100 machines, and the office. It was rehearsed in three network namespaces.

## 500 pairs again: the answers

[The record](storm-runs/500-pairs-again/report.md) has the conditions. It took 121 core-hours. Nothing was lost or misread, and no pair with one writer diverged.
A first start was given up before any load: the office's queue of 128 had dropped callers from five machines. That is mended.

The hosts withheld as much as before, 14% on average. But their stalls were longer: the median machine had 24 of over 30 ms where it had 9, and the longest was 884 ms where it was 469. So the two runs do not show what the new rule gains.

**1. The default still splits uncut pairs:** 43 of 200, 367 times. They were alone for 2.3% of the time, and the worst for 31%.

**2. Few of those were needless.**

| In its worst minute, the client's waits of over 0.1 s took | Uncut pairs | That split |
|---|---|---|
| Under 5 s | 67 | 0 |
| 5 to 6 s | 17 | 6, 22 times |
| Over a tenth | 116 | 37 |

In the 6 s before a pair's first split, such waits had taken 2.7 s at the median, and 1.2 at least. That is far more than the probes suggest, so [the replay](leaving.md#machines-that-stall-now-and-then) probably makes these machines look sounder than they are.

What else it showed, none of which is fixed:

- **The other target is missed too.** 66 pairs with one writer stayed through a minute of over a tenth. For 41, the host withheld at least as much from the writer's own machine, which leaving cannot cure. For 25 it was the peer's, and the worst minute had 51 s.
  A machine that stands still silences its link, so that may be [U530](bugs/U530-brief-stalls-of-a-link-never-add-up.md). A writer whose own commits are late also excuses its peer's. Neither was traced.
- **One uncut pair with two writers diverged,** while the host withheld three quarters of one machine. Its writer had waited for 5.7 s of 6.
- **Lossy links came back later.** 32 of their 340 resyncs were among the slowest tenth, where it was 2. Their logs show rests of seconds, which is the price of [U373's fix](leaving.md#a-queue-that-passes-for-distance).
- **`fleet status` took 2.8 s at the median, and over 2 s in 111 of 145 surveys.** Once it missed seven running nodes. It takes less CPU than before, so the office's host is suspected, but the office still has no meter.
- **One write waited 5.9 s,** on a busy pair whose machine stood still for 0.9 s at a time.

## Where the time goes

This is of the first run on 100 machines.

Seconds, over the 20 flaps that were neither blips nor meant to be interrupted. Each is the median flap's, for cut pairs with one writer.

| | 500 pairs: half | 90% | Last | 310 pairs on one machine: half | 90% | Last |
|---|---|---|---|---|---|---|
| From a cut until the writer is alone | 0.53 | 0.68 | 0.81 | 0.57 | 0.70 | 0.76 |
| From a heal until they have met | 0.12 | 0.26 | 0.57 | 0.15 | 0.28 | 0.47 |
| From a heal until level | 0.87 | 2.4 | Cut again first | 3.5 | 5.1 | 6.9 |
| The same, after the last heal | 1.1 | 2.3 | 12.2 | 3.0 | 3.7 | 5.4 |
| A write that waits out no cut: typical, slowest 1%, ms | 7.7 | | 104 | 1.7 | | 681 |

The first row's limit is the patience, 0.7 s, which recent cuts shorten. The second's is about four round trips, 0.03 s on the many machines.
Their last pair had 36.5 MiB to fetch, which a link of 1 Gbit/s carries in 0.3 s. So it took 40 times the limit.

| % of all cores, from a heal until 90% were level | Programs | Kernel | Interrupts | Withheld | Idle, for a disk | Idle |
|---|---|---|---|---|---|---|
| 500 pairs | 17 | 32 | 6 | 14 | 9 | 23 |
| 310 pairs | 35 | 26 | 3 | 15 | 2 | 19 |

| % of `perf`'s samples, over some flaps, by their stacks | Nodes computing | Sending | Disk | Waking | Other kernel | Clients | Tunnel | Kernel's threads | Idle |
|---|---|---|---|---|---|---|---|---|---|
| 500 pairs, on ten machines | 11.5 | 2.7 | 9.2 | 4.1 | 3.3 | 6.4 | 6.3 | 3.9 | 52 |
| 310 pairs | 28.7 | 5.2 | 4.0 | 10.3 | 6.0 | 4.4 | | 1.4 | 39 |

**Why the last were last.** Among the 500 it was more work on a slower machine. The busy pairs are a tenth of all, and were 81% of the slowest tenth. The last was pair 250, whose host withheld 47% of one machine.
It met its peer in a quarter of a second, and then fetched 3 MiB/s, about as fast as its clients wrote. That looks like the pacer's floor: on such a machine some write is always late.
On one machine no kind of pair stands out, since all wait in one line. The links carried 56 MB/s more than before the storm, about the 64 MiB/s at which the machine's budget opens.

## How many pairs one machine holds

[The full run](storm-runs/310-pairs/report.md) had a crowded host. All 69 splits of its uncut pairs came between 474 and 567 s, each while the host withheld 35 to 62% of the cores' time, and the nodes mostly logged that they had been paused.
The probes explain only 3, since two threads on 32 cores do not see one core stand still. So each split's line now has the meter's figures too. [The short runs](storm-runs/short-runs.md) had a quiet host.

**On tmpfs the first limit is CPU,** and 310 pairs are at it. At 8fc41983 they had a p99 of 561 ms before any cut. With the day's fewer wake-ups and the tuned build that was 8.6 ms, but the machine was still 75% busy,
two thirds of it in the kernel, and the heals took p99 to 66 ms. 465 pairs collapsed, while the host also withheld 14%. A write took 1.1 ms, where the aim is 0.4 and a bare mirror takes 0.12. At 1.1 ms, 1,000 pairs need 54 cores.
The next limit is memory: a pair's files take 100 MiB of tmpfs, over half of it before the first write.

**On the disk it is the number of syncs.** Every run that filled the quiet machine's disk had 36,000 to 42,000 of its writes a second. A client's write cost 21 of those at 49 writes/s a pair, and **63 at 2 writes/s**.
`strace` shows ten syncs on each node for a lone write: the commit and its echo, the memo, its stamp, and then, after the reply, two more commits with their echoes and two superblocks.
Putting those six off was [tried before](cheap-nodes.md#cpu-and-threads-on-the-second-design), and dropped since it leaves the last commit unvouched for longer. 310 pairs at only 600 writes/s in all keep the disk 88% busy, and their heals then queue for seconds.
31 pairs met the targets for latency on one disk and missed them on another, and 47 missed them on a third.

## Can it fail?

Five bugs of `scripts/planted-bugs.toml` were run through the small storm, once each. It caught `lost-mark`,
`reversed-direction`, `no-copy` and `copy-overwritten`. It missed `stale-resync-block`, whose resyncs there last
about 10 ms and meet few writes.

The storm does not read on a node that takes no
writes until the end, and it resolves without `--merge`.
