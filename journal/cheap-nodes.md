# Cheap nodes: memory, reconnects, flaps, and the stalls of a large map

**How all this was measured.** Real daemons on a 32-core virtual machine that others were using, with a load
average between 15 and 170. Storms were on tmpfs. Each figure is one run unless it says otherwise.

## Idle memory

**Problem.** After the first full storm, 24 of 620 idle nodes had over 32 MiB, and two samples showed 146 and 258.

- **The allocator kept what was freed.** mimalloc spares huge pages by returning only whole, aligned 2 MiB. It
  did so although we had told the kernel to give none. It is now told too, and an idle node of any size has none.
- **The map cost 6 MiB however little it held,** once writes were scattered over 4 TiB: a table of 256 leaves
  for each 4 GiB. A resync's frozen image added as much. Now only the leaves in use take room. This was also
  the slow climb in the storm's plot, which had looked like growth with the number of flaps.
- **Recovery copied the 8 MiB ring twice** to read the one commit that might wrap. It now copies that commit.
- **The 146 and 258 MiB were very likely the storm's own.** It could read `/proc` straight after a spawn, when the child still
  shares its parent's memory. A test program with busy threads saw its own size in 1,296 of 3,000 children; without
  the threads, in none, which nearly made me drop the idea. The storm now leaves out such a sample.

| RSS in MiB, the larger of a pair, 4 s after | Before | Only returning 64 KiB | That, and at once | Now |
|---|---|---|---|---|
| Start (peak) | 10.5 (31) | 9.1 (31) | 8.6 (30) | 11.8 (19) |
| 100,000 scattered writes | 21.9 | 18.8 | 18.3 | 18.8 |
| 600 MiB written and read, 64 MiB in flight | 36.3 | 22.2 | 23.8 | 21.1 |
| A kill, 50,000 more writes and a resync | 49.6 | 27.7 | 26.0 | 23.9 |

Returning memory at once (`MIMALLOC_PURGE_DELAY=0`) added nothing, so the delay stays. "Now" includes about 2 MiB for a huge
page taken before `main`: the `unsafe` constructor that avoided it is gone. mimalloc's `no_thp` feature would also avoid
it, but by its source a large node could then never get huge pages back.

| Idle after a storm of 5 flaps: median (most) | Before | Now |
|---|---|---|
| 30 pairs | 17.8 (28.1) MiB | 12.7 (14.0) MiB |
| 310 pairs, 6,000 writes/s | 14.6 (26.3) MiB | 12.5 (15.0) MiB |

These storms were too small to pass 32 MiB, so the test in `footprint.rs` follows the first table; the old build fails it at 38 MiB.
The map itself takes 10 bytes a block, so past a million blocks or so no node can stay within 32 MiB.

A storm of 310 pairs, 40 flaps in 300 s and 15,200 writes/s, on later code, then left every idle node at 20.9 MiB or less (median 15.6), and
no sample under load passed 34. It missed two targets of size, on the worst node:

- One node's memory in the second half was 1.39 times that in the first, at 23.5 MiB. Both its restarts fell there, and a start takes 8 MiB for a moment.
- Seven idle nodes used over 0.5% of a core, and one 0.67%. **That is the scrub**, whose 2 MiB/s is 512 separate reads when blocks are
  scattered. An idle pair with 28,000 such blocks used 0.17 to 0.19% without it. With it, that was 0.63 to 0.64% before these changes, 0.62 to
  0.65% after them, and 0.74 to 0.82% at df44ff5. Not fixed here.

**The write path.** Old and new ran side by side, four times, under fio at depth 64. Scattered: 63,200 and 63,600 writes/s
on average, at 30.0 and 31.1 us of CPU a write. Within 100 MiB: 77,600 and 75,300, at 27.1 and 27.8 us. Runs differed by 50%
from one to the next, so this rules out a large cost, but not one of 3%.

### The sweep passed for work

`a_node_is_small_again_after_a_heavy_load_a_restart_and_a_resync` failed 4 runs of 11 on a loaded machine, at 34 to 38 MiB, and format 8 was suspected.
Wrongly: 0.3.0 does the same. A node gave memory back only in a second without a sync. But some ten seconds after a load the sweep begins, and
syncs in each second for over a minute. If the last reads ended after that, their buffers stayed. Now only what the store's owner asks for counts as work.

| Anonymous MiB, after 100,000 scattered writes and then reads during the sweep | Each run |
|---|---|
| 0.3.0 | 21.0 |
| Format 8 | 21.5, 21.8, 21.4 |
| The sweep is no work | 15.3, 12.3, 13.3, 13.0, 12.3, 12.9 |
| And the disk's threads give back their own | 11.6, 12.9, 11.8 |

I guessed that those threads held the buffers, but the event loop allocates them. What they do hold was not traced.
The test's margin stays thin, since the code of a debug build is another 17 MiB, and 18 in the quick profile.

## Reconnects

**Problem.** Dials came at random every 100 to 250 ms, which I expected to spread 300 pairs over about 200 ms. The logs of a storm
said otherwise. Both nodes dial, and each unanswered dial lives for 3 s, in which the kernel repeats its SYN.

After twelve dials, the interval now becomes 400 to 1,200 ms. A link that fell silent is first redialled within 140 ms,
not at once, since all busy pairs time out together. That is still inside the 200 ms for which a peer holds its first lone write.

| 300 pairs healed together, six times | Before | Now |
|---|---|---|
| Most that met within 10 ms | 76 to 123 | 39 to 68; 112 after one short cut |
| The median pair, after the first | 20 to 35 ms | 29 to 99 ms |
| The last pair, where none was killed | 97 to 126 ms | 213 to 592 ms |
| p99 of writes within 2 s of a heal | 30 ms | 4 ms |
| CPU of a node whose peer is unreachable | 0.19% | 0.13% |

A cut of under 2 s is spread no more than before, on purpose: there, a quick return can save a pair from diverging.

## What a flap costs

`twinvol-bench large --cases flaps`: 20 flaps of a 4 TiB pair, with 128 lone writes in each. Both nodes together, for each flap:

| | CPU, before and now | Written | Syncs |
|---|---|---|---|
| Empty | 38 and 45 ms | 1,700 KiB | 145 |
| 18 million blocks mapped | 50 and 40 ms | 2,650 KiB | 145 |

Nothing needed fixing: the differences in CPU are noise. The extra 950 KiB is about a block for each write on each node, which fits a large
store appending, and so zeroing fresh space first, where a small one reuses slots. I did not confirm that.

## Going back to an image, and surrendering one

**Problem.** Both worked block by block in one turn of the event loop: seconds, for 18 million blocks.

- **Doing it lazily** would bound the stall at any size. But every lookup, freeze, snapshot and sweep would have to know about a
  half-reverted volume, and the set of replaced blocks is needed at once anyway. Not built.
- **Chosen: exchanging leaves.** The new record `GoBack` trades the image's entries for the volume's, in a merge for each leaf, so
  what is set aside needs no new memory. `GiveUpSurroundings` moves its entries to a map that is swept in slices.
- The rules for what an image keeps still exist once: sets only pick out the blocks to apply them to. `Revert` stays for old logs,
  and a test holds the new code to the same result as the old.
- A snapshot under way would have to remember every entry, so it is started again. The exception is a journal without space, which
  only that snapshot can free; there the change goes block by block. So does the keeping for an image made late in the resync.

| 18 million blocks | Before | Now |
|---|---|---|
| The store alone: going back | 4.4 and 5.1 s | 0.43 s; 0.85 s beside a copy that has kept them all |
| The store alone: surrendering | 2.6 s, measured earlier | 0.45 s |
| A daemon: the write that forks (`large --cases fork`) | 9.1 s | 0.90 s |
| The same store restarted, five times | | 0.74 to 0.92 s |

The store's figures, and one of 1.8 s for the daemon on a saturated machine, are from before the last step, which spares two of the three merges in
the usual case. Building the set from plain bits instead of a sorted list was tried, and was slower. The stall still grows with the
map, so it passes 1 s at about 20 million blocks. The simulator passed 100,000 seeds, with 8,000 forks and 960 surrenders.

## Afterwards

The patient interval was shortened to 200 to 700 ms, since the wait counts towards the time to level; the table above is for 400 to 1,200.
Why starting a command delays a busy pair's syncs is in [resync-pacing.md](resync-pacing.md): a probe here was drowned by the neighbours.

## CPU and threads, on the second design

**Problem.** 310 pairs took 83% of 32 cores, at 1,640 µs a write. An idle node took 0.43% of a core, and had 13 or 14 threads.
The targets are 25%, 0.1% and 6.

**It is the waking that costs.** The profile is flat: no function of the product has over 2.6%. A turn of the event loop that does nothing takes 110 to 350 µs
after a sleep of 20 ms, and 15 to 50 µs straight after another turn. So the same write costs both nodes 376 µs at 1,000 a second, and 1,400 at 30.
In a trace of pairs at about 25 writes a second, turns that only a timer had caused took a third to a half of the loop's time:

- the memo's trailing save, 20 ms after a write;
- the commit that [vouches](vouching.md) for a write, and both superblocks, after 50 ms;
- each node's own heartbeat;
- the end of each short lease.

**The floor.** Two bare processes that swap 99 bytes ten times a second (`experiments/quiet-pairs/floor.c`) take 0.04 to 0.05% of a core for the one that answers,
and 0.09 to 0.12% for the one that calls. So on these virtual machines, 0.1% needs fewer heartbeats. That would shorten the cut that two writers ride out, and was not tried.

Each row is one run of 12 pairs beside 12 without the change, on tmpfs, on a machine with a load of 80 to 110. Equal builds differed by 3%.

| Change | Gain by itself | |
|---|---|---|
| Four seldom jobs have a thread only while they have work | 13 threads to 9 | Kept |
| An idle pair's heartbeats fall into step | Its own figure was lost. With the row above, 0.34% of a core; the 0.43% was on another machine | Kept |
| A dial costs no keys and no calls to the kernel until it is answered | With the peer unreachable, 0.46% to 0.35% | Kept |
| Heartbeats fall into step between writes too (`heartbeats-in-step.patch`) | 1,486 µs a write to 1,341 | Dropped. In the simulator, a follower's write took 5.8 crossings of the link where 5.5 are allowed, and a slow but sound pair split |
| Vouching after 500 ms, on top of that | 1,341 to 1,197 | Dropped. It leaves the last commit ten times as long with only the memo to speak for it |
| The 787 hottest functions linked side by side | 1,300 to 1,182; idle 0.35% to 0.32% | Dropped. The list of symbols is outdated by each change |
| The same addresses in every process (`setarch -R`) | 1,300 to 1,163 | Only a probe. It suggests that branch prediction is cold too |

I had expected the order of functions to give far more. But they are 1.8 MB, of which a turn runs scattered lines.
The three that were dropped might together give a quarter, where the target needs two thirds. That takes a quiet write which wakes one thread
on each node, once, and so an event loop that waits for its own disk.

The nine threads are the loop, the disk's, two for the memo, the gauge, the control socket's, one for each socket's file, and the one that starts others.
Each is apart so that a file system which hangs stops nothing else, and together they take 8% of an idle node's time. So they stay.

Of an idle node's 22 MiB, 16 are the program and its libraries, which all nodes share.

## A census of a lone write

At 829a8b69, with 24 pairs at 49 writes/s each, on tmpfs, beside twice as many jobs as cores. The first table is from the scheduler's counts over 8 s, and the second from `strace` of one pair.

| Both nodes, for each write | CPU, µs | Times that they ran |
|---|---|---|
| The event loops | 701 | 12.0 |
| The memos' threads, with the stamps' | 135 | 3.4 |
| The disks' threads | 99 | 3.0 |
| All others | 7 | 0.2 |

Each loop has four or five turns: the write, its own commit, the peer's word of that, its own memo, and the peer's word of that. So there are five messages and four hand-overs to a thread.
Of the loops' samples, 62% are the program's own, and no function has 3%.

**Nothing large can go without a change to the write's steps,** and the target of 0.4 ms stays missed. At 75 µs a turn, it allows about four turns on both nodes together.

| What could go | Of the whole | |
|---|---|---|
| The follower's turn for the leader's last message, in which it sends nothing | About 8%, by counting | Not built. A read on the follower would have to ask for that word |
| The memo's twenty calls for each save, which check that its files are still its own | 5% of the samples | Not built. Each guards against a restore |
| The look before each sleep, and the machine's budget | About 2% each | Not built |
| The program on a tmpfs with huge pages | 1,170 µs to 1,090, in one run side by side | A probe. Only one such page was mapped, and an idle node had 27 MiB for 21 |

An idle node took 0.21% of a core there, and had at most 27 MiB after the load. Neither was changed.
One node that had taken 3,000 scattered writes/s for 20 s had 33 MiB as they ended, 29 after 3 s, 25 after 10, and 27 a minute later. Of that, 16 are code that all nodes share. The short storms look after 2 s.

`fleet status` no longer makes a P-384 key for each node. With 1,000 lines for 40 nodes on loopback, it took 0.57 s of CPU (0.58 at worst) where it took 0.65 (0.71), in five alternating runs.
Up to a sixth of the connections were turned away in such runs, since 25 called each node at once.
