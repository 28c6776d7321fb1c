# The meeting after a long cut

## The problem

A feed starts only once all of the leader's marks have crossed. That took 1.5 s at 18 million blocks, and 15 s at 500 million, and again after every flap. A node that was behind answered nothing meanwhile ([S8](bugs/S08-a-long-meeting.md)).

**Method.** [`experiments/long-meeting/run`](../experiments/long-meeting/run) has two real daemons meet over loopback. Their marks are forged, scattered over 4 TiB, with no data, and the resync is paused. They are dev builds of format 6 on tmpfs.
Each figure is one run, at a load of 15 to 70 on 32 cores. The same build varied by a factor of two, so only large steps mean anything.

## The changes

1. **Only long runs are searched for trims.** The count of blocks with data listed every run of the set, which was most of the time. A set of over 256 runs now has only its aligned stretches of 2 MiB looked at. Smaller trims then count as data, which keeps it an upper bound.
2. **A slice is logged once,** and not for each of three sets. No more is logged while 192 KiB wait for the disk. Marks used to fill every commit, so that a diverged node's own writes found no room.
3. **A node that is behind reads through its peer from the verdict on,** as one without a disk always has.
4. **A flap sends only its own marks.** The replica keeps the rest. The follower checks their count and their base, and a mismatch costs one more meeting, with all marks. So does the leader's restart.

Each column adds to those on its left. 3 changes only reads, and 4 only flaps. "Both" is a divergence.

| | Before | 1 | 2 | 3 and 4 |
|---|---|---|---|---|
| **From the verdict to the first claim, s** | | | | |
| 18 million | 1.55 | 0.74 | 0.30 | 0.41 |
| 18 million, both | 3.89 | 2.65 | 1.73 | 3.20 |
| 500 million | 14.95 | 1.84 | 1.43 | 1.49 |
| 500 million, both | 29.97 | 4.62 | 1.32 | 3.75 |
| **The same after a flap** | | | | |
| 18 million | 1.36 | 0.28 | 0.28 | 0.00 |
| 500 million, both | 29.56 | 1.92 | 1.10 | 0.02 |
| **The longest read on the node that is behind, ms** | | | | |
| 18 million | 1,558 | 749 | 308 | 25 |
| 500 million | 14,945 | 1,838 | 1,427 | 60 |
| **The longest write there** | | | | |
| 18 million | 1,553 | 945 | 297 | 424 |
| 500 million | 14,939 | 1,834 | 1,421 | 1,489 |
| **The longest write on a diverged node** | | | | |
| 18 million, both | 263 | 110 | 32 | 63 |
| 500 million, both | 13,413 | 233 | 65 | 63 |
| **A node's peak memory, through the flap, MiB** | | | | |
| 18 million, both | 298 | 317 | 271 | 212 |
| 500 million, both | 1,157 | 1,168 | 889 | 595 |

"Before" already has [claims in windows, and no `own`](comparing.md). About 20 MiB of each is the idle node.

A new replica's `Unknown` is now assigned from its `Missing`, which saves one of two unions. Its gain was lost in the noise: 2.07 and 3.16 s for the two divergences.

The worst run was the last, at a load near 100. At 18 million, a write on the node that was behind waited 2.1 s. The divergence took 6.0 s to its first claim, and a read in it 174 ms.

Two unions of whole sets went into slices, and were not timed. A `promote` stages the volume's marks together with the differences. A replica that misses much, and goes on as the peer's merge, gains its blocks before the meeting settles.

## Second step: the writes, and a second cut

The writes of a node that is behind still waited for all marks. They must go into both volumes: as a guest's they would leave it outdated, and unable to sell after the next cut.

| Option | |
|---|---|
| Start the feed with every block missing, and let the marks take blocks away | The status and the bounds of losses need exact sets, and a cut half way would cost a whole copy |
| Start it at once, and name the replica only after the marks | The leader's writes would queue behind marks. A flap would leave an older replica behind what it was told, to be fetched again |
| **Open it for the follower's writes alone** | Chosen. Those name only the common version, so they need no marks. The leader goes on alone, and a cut leaves nothing new to account for |

It opens only if the follower has a write waiting. A mark may follow such a write, so the resync spares only writes from after the start.

`twinvol-bench meeting` then showed a second long cut, on top of an unfinished fetch, at 1,543 MiB and with waits of 2.4 s. These came with it:

1. **New marks join the replica's in place,** and the hello says from where those count. So a restart sends none twice. A note says that the replica's marks name all that it has fetched, which spares a walk through the map.
2. **Nearly equal twins share their memory.** One mirrored write had made a chunk of `Unknown` a full copy of `Missing`'s.
3. **No dump is made in a flood of marks.** It kept each commit meanwhile in memory, and appended them all in one turn.
4. **Clients get a turn, and room in the log, between long slices.** Eight slices could share a turn, and fill each commit before any write.
5. **The start does not wait for the count of trims,** unless room depends on it. 1 had uncovered that: the peer's writes waited 250 ms, and it left.
6. **`diff` and `resolve` intersect sets on their own thread,** and keep at most 8 MiB of the overlap.
7. **The last of a merge is one slice.** It took a turn for each chunk, while writes were held.

The first three columns are single runs of dev builds on an overloaded machine. The last is the median of [three on a quiet one](long-cut-runs.txt). The opening and 1 to 3 were not timed apart, and 7 was not timed.

| | Before | Open, and 1 to 3 | 4, 5 and 7 | 6 |
|---|---|---|---|---|
| 18 million, longest write, ms | 547 | 38 | | 12 |
| 500 million | 2,947 | 75 | 72 | 23 |
| 500 million on both | 304 | 173 | 36 | 18 |
| Its peak memory, MiB | 745 | 616 | 615 | 480 |
| After a second cut | 1,542 | 663 | 768 | 633 |

## Third step: cheaper slices

At 18 million, a chunk's marks are sorted lists, and merging two costs a wrongly guessed branch for every other block. In microseconds, for 17,600 blocks against 35,000, at best of eight:

| | Roaring's | Others |
|---|---|---|
| Intersection | 240 | **60 through a table of bits** |
| Subtraction | 211 to 255 | **112 by way of that**; 130 on the saved bytes |
| Union | 273 to 318 | 235 through bits; 166 on the saved bytes, from both ends |

The two in bold were kept. The union would have needed a parser of Roaring's format, for 0.1 s of a first meeting. Dense chunks are now also searched for runs by the word, and sampled by position.

**These did not show at 18 million:** a divergence took 1.30 s to its first claim, against 1.08 on another day. At 500 million it took 1.21 against 1.35, and 1.19 against 1.63 after a second cut. They were not timed alternately, or apart.

## Long merges

A merge of 500 million had not ended after 395 s. With slices of up to 8,192 blocks, logged a bucket at a time, it took 63 s on a quiet machine, and 18 million took 5.6. But writes waited for up to 195 and 306 ms.
A client that printed the time of each slow request found the causes. My first guess, the switch itself, was wrong.

| Cause | Change | Longest wait by itself, in single runs at a load of 60 to 120 |
|---|---|---|
| Records need no room, so the merge took all that the log and the map grew by | It waits until writes have room, as marks do | At 18 million, from 334 to 68 ms |
| A write takes a dozen turns, and each had a whole slice in it | Slices halve after a turn of over 1 ms | At 140 million, from dozens of 100 to 250 ms in ten seconds, to two of over 100 in two minutes |
| The commits made during a dump were appended in one write | They follow it in frames | Turns of 60 ms of CPU, twice a minute, no longer showed |
| `status` looked up each of a million unswept runs | It looks up a step's together | Three turns of 55 to 96 ms after the switch; one of 66 is left, and is not traced |

With all four, on a busy machine, the longest write was 47 (52) ms at 18 million, and 50 (73) at 500 million, which took 62 (103) s. Without the second and fourth, one dev build had held a write for 3.2 s.

The frames were first as short as a dump's own, so that the simulator and the store's model made many, and both passed. One test of damage then found its log already swept, with nothing to damage. They are now 256 KiB, as other appends are.

## What is left

- The first fetch still follows all marks: 1.1 to 1.4 s in a divergence, and up to 2.4 s after a second cut. Unions of sorted lists are the largest part. Fetching earlier would put data into the replica that its tip does not name.
- Those stores have marks, but no map. A full one's own memory comes on top. And a second long cut after half a fetch makes five different sets, of 128 MiB each. Only parking live sets would bound that.
- The mended merge has been timed only on a busy machine.
