# A paged map behind a long log

## The problem

A full 4 TiB needed 10 GiB of memory for its map, and 10 to 16 s to start. After two random overwrites, sequential reads fell to 31% of fresh ones. After trimming all of 2 GiB, 2.7 GiB stayed on the disk.

## The options

| | Paged map, any free slot | Flat home and overlay | **Swept** |
|---|---|---|---|
| Map of 4 TiB | 9 GiB | 4 GiB, and the left column as its overlay | 4 GiB; 9 until ordered |
| Random operations a write | 1 | 1; 2 or 3 under a snapshot | 2 |
| Conversion rewrites | The map | All data | The map |
| p50 and p99 at 15,000/s, ms | 1.8, 7.0 | 1.1, 6.1 | 1.3, 6.2 |
| Saturated, writes/s | 39,000 | 42,000 | 27,000 |
| Bytes written a byte | 1.8 | 2.25 | 2.3 |
| Aged sequential reads | 335 MiB/s | | 1,310 MiB/s, as when fresh |
| A cold 4 KiB read | 0.20 ms | | 0.10 ms |

Those are from the [prototype](../experiments/swept-store), on an overloaded machine. Format 6's pattern did 42,000/s there. Swept was chosen because it alone neither ages nor moves 4 TiB to convert. It pays with a third of the uniform saturated rate.

## What the real one does otherwise

| The prototype | Now | Why |
|---|---|---|
| The log is a ring | Zones of 1 MiB, each given its place by the commit that reaches it | A ring can only grow at a wrap, and a burst does not wait for one. And on a full disk, zones that hold only records go round by themselves. So a reserve of 4 MiB does for any map, where a ring needs room for a whole lap's records |
| Each segment knows how much log it needs | Each zone counts the recent changes in it | The rule about which segments may be skipped goes, and overwritten data frees its zone without a visit |
| A bucket for each 64 MiB | Buckets split as they fill | A trim of an empty 16 TiB would have made 262,000 of them. Now it is one run |
| A head repeats the last commit's records | A head has parity | Nothing repeats the last commit before a crash, so one bad sector would cost an acknowledged commit, which format 6 survives. **This costs the target of 2.7 bytes a byte**; see below |
| The cursor keeps step with the log | It follows the load as averaged over 15 s | A burst then goes into the log alone |
| A lull starts no lap | It does after a minute, if the map is small beside the changes | Until a block is swept it counts twice as used. The simulator called that a leak in 30% of its schedules |
| A visit is bounded by applying fewer commits | It ends at a block, and copies the rest of the segment | The record is then bounded, whatever one commit holds |

Slots, cells, zones and checkpoints get their space by one pair of records, `Reserved` and `Released`. A damaged page is mended by a visit, so nothing is ever written into a live cell.

## Measured

One store by itself, with `host/examples/paged.rs`, which the benchmark has since replaced. A forged store has its whole map, recent changes and marks, but its slots wrap round in 4 GiB.

| Forged and full | Peak memory at 15,000 uniform writes/s | From a kill to the first read | Machine |
|---|---|---|---|
| 4 TiB, and two versions that each differ by 18 million blocks, with their `Changed` | 183, 182 and 194 MiB | 0.44, 0.82 and 0.34 s | Quiet, a real disk |
| 16,380 GiB, no other version | 209 MiB | 1.2 s | Overloaded, tmpfs, a build with checks |

In those three runs on 4 TiB, p50 was 0.30, 1.9 and 0.35 ms, and p99 2.5, 4.4 and 4.1 ms. They wrote 3.4, 1.9 and 3.0 bytes a byte, with 3.0, 7.9 and 3.9 blocks a commit. They lasted only 15 s, less than the sweep takes to follow, and their log wrapped round in 2 GiB.
Without other versions, a lone write took 0.23 ms, and the log took 190,000 writes/s for 15 s with none over 3 ms. That store would not open again, presumably since its zones overlapped, so the log no longer wraps.

**Bytes a byte miss the target.** With `n` blocks a commit, a byte should cost `1.05 + 1.16 (1 + 2/n)`: 2.7 from five blocks on, and 3.0 at three. Without the parity block it would be 2.6 at three.
The one long run, of 65 s on 512 GiB and an overloaded machine, cost 2.4 for 45 s and then 3.2, with 13 to 18 blocks a commit. That is above the formula, and the cause is not isolated: the log was still growing, and fresh zones are written with zeros first.

The rest are single runs on that overloaded machine.

| | |
|---|---|
| Sequential reads of 2 GiB, fresh | 1,560 and 1,980 MiB/s |
| Straight after two random overwrites in 20 s, most of it still in the log | 500 MiB/s |
| A minute later | 1,900 and 2,320 MiB/s |
| Saturated, with the log at its limit | 17,500 writes/s, and none over 59 ms |
| A daemon's files 45 s after a trim of everything | 52 MiB, from 489 |

## The check

The store's `tests/faults.rs` runs every record against format 6's `Contents`, on a disk that reorders, tears, rots, fills up, refuses syncs and dies. Of 9,000 seeds, with 140,000 crashes and 550,000 visits, none loses anything. With one, 1267, the store never slept, which was not explained. That seed passes now, among 4,500 more with 70,000 crashes.
Each of the eight rules in `rules.rs`, broken by itself, fails within 300 seeds. It found four mistakes of design:

- **A replay is not the run.** Whether a write displaces an older one, or only hides it, depends on where buckets have split. So after a start a hidden write could hold a zone that had been used again, and free it a second time. A start now gives each zone to the last stretch that had it.
- **A full log could not free itself.** Freed zones waited until everything logged was vouched for, including the batch that had no room. Each now waits only for the change that freed it, and the superblocks vouch if no commit can.
- **A refused sync drops other people's writes.** Growing a checkpoint file syncs it, and that dropped frames of a dump whose own sync then succeeded. Refusals are now counted for each file.
- **A torn commit still vouches.** A start cleared its head before the superblocks had taken that over. If the start then died, one damaged block cost the whole commit before it.

The simulator, with the product switched over, found one more: the store failed at the first page that the disk could not read, where format 6 sells on through passing read errors. It now tries again.

## Where the space goes, as of 829a8b69

The 3% and the 1 GiB that [sizing](../docs/sizing.md#disk) asks for are for these:

| Part | Size |
|---|---|
| The log of recent writes | 1/128 of the data, from 8 MiB to 64 GiB |
| Room to empty that log into | At most as much again |
| The map of blocks, which is stored twice | 0.2% to 0.6% of the data, and up to twice that kept free |
| Checkpoints and the log's last records, also twice | 9 MiB and about 2% of the data, up to several GiB |
| Space kept ready | 0.5% of the data, from 20 MiB to 640 MiB |

A busy node's log grows to hold 45 s of writes, within a fifth of the free space, and shrinks again. Within that
fifth, an idle node also writes up to 4 GiB of log ahead and keeps it, as long as the log stays under 1/32 of the data.
So a full 4 TiB is fastest with 200 GiB free. With less, it writes more and absorbs shorter bursts.
Space that a trim frees goes back to the file system within a minute, in whole MiB, and that of a
`release` after one pass over the map. The files keep their lengths, so go by `du`, or by the metric
`store_size_bytes`.

A volume that lies in pieces of under 64 KiB, because it was converted or first written at random,
is put in order. A node checks for that when it starts, and once a week. Allow days for 4 TiB.
Meanwhile the files take up to 1/128 more.

A block that the sweep cannot read keeps its old place until it is repaired or overwritten (`store/src/unmoved.rs`).

## What is left

The product runs on it, and [converts](conversion.md) older stores.
[lived-in](lived-in.md) has its figures with real daemons, the sweep's pace, and how a converted volume is put in order.
