# The flap storm

## One design for one machine and for a thousand

The machines allow no remote shell, so nothing can direct the drill. Each *room* (a node and its client)
derives its part from the seed and follows the clock. On one machine the same rooms are threads, so the local
run tests nearly all the code that the large one uses. The benchmark's load was not reused: it ends at its
first broken connection and checks no reads as it goes. The drill's blocks and the benchmark's plot are.

Resyncs are timed from the nodes' logs. Many last under a second, and polling 620 nodes for their status that
often would have been a load of its own. The price is that the drill depends on a dozen log lines; the small
storm in `make test` fails if it no longer sees splits and resyncs.

## Runs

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

Requests for 1,000 machines (twice) and 620 were refused. The figures are in [../docs/storm.md](../docs/storm.md).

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

## Can it fail?

Five bugs of `scripts/planted-bugs.toml` were run through the small storm, once each. It caught `lost-mark`,
`reversed-direction`, `no-copy` and `copy-overwritten`. It missed `stale-resync-block`, whose resyncs there last
about 10 ms and meet few writes.

The storm kills processes, and cuts no power; `make drill` does that. It does not read on a node that takes no
writes until the end, and it resolves without `--merge`.
