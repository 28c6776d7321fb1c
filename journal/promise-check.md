# The independent promise check

`crates/drill` was written from the requirements, `docs/guarantees.md`, `docs/architecture.md` and
`twinvol --help`, by someone who read none of the store, the mirror, the daemon or the simulator.
`crates/drill/PROMISES.md` lists 46 promises: 30 are checked, and 16 are not, each with the reason.

## Result

`make drill` at 7a5970d: seed 1, 6 pairs on 12 cores of a shared virtual machine, 4 min 18 s with
the drill's build. **No promise was broken.** Its report, unedited:

```text
blocks with a flipped bit                                            313
copies released                                                       83
cuts that left a target missing blocks                                 8
cuts, both ways                                                      337
cuts, one way                                                        167
disks failing                                                          4
disks full                                                             8
disks hung                                                             4
empty disks                                                            8
flaps                                                                320
kills                                                                 81
lossy links                                                           28
merges at rest, with overlap                                          14
merges at rest, without overlap                                        9
merges under load                                                     24
old disks, started with the peer                                       5
old disks, started without the peer                                    3
pauses                                                                28
power losses                                                         517
power losses during recovery                                         172
power losses in a checkpoint's journal                                12
power losses in a checkpoint's snapshot                               10
power losses together with the peer                                  118
power losses while connected                                         144
power losses while diverged                                           40
power losses while joining                                             1
power losses while resyncing                                          61
power losses while separated                                          44
power losses while unresponsive                                        8
power losses with unflushed writes at stake                          308
reads answered                                                   1664286
requests refused                                                    2437
resolutions at rest                                                   20
resolutions that needed --force                                        1
resolutions under load                                                21
resolutions with a fault in the middle                                28
rounds                                                               340
writes acknowledged                                              1875475
writes acknowledged, certainly alone                             1137386
writes left in doubt                                                4915

promise                                                           tested   broken
 1 a write acknowledged while connected is on the peer            391627        0
 2 ... and still is after the peer loses power                     19205        0
 3 a read returns the node's latest acknowledged write            728953        0
 4 ... also after the node loses power                             30482        0
 5 a read returns only what was written to that place            1664286        0
 6 a write is atomic for each block                              1133375        0
 7 what a connected node serves is on both disks                     694        0
 8 a node that has served new data never serves old               396820        0
 9 a returning node catches up before it answers                   38651        0
10 a node without its peer goes on writing                          1052        0
11 requests fail only for the documented reasons                 3545528        0
12 once level, the volume has every acknowledged write            877720        0
13 level nodes are identical, and verify agrees                      594        0
14 once faults stop, the pair settles by itself                     2272        0
15 resync copies only what changed                                    12        0
16 changed_blocks covers what was acknowledged alone                6000        0
17 if both wrote, the pair says diverged                              97        0
18 ... and neither side is overwritten meanwhile                  150768        0
19 no divergence unless both wrote alone                             199        0
20 diff shows every block that each side wrote                        86        0
21 resolve gives the winner's volume, or the merge                 27775        0
22 the loser's writes stay readable in a copy                    1567592        0
23 ... and on the winner too                                     1454708        0
24 both nodes list a copy until it is released                       963        0
25 resolve refuses while the loser has clients                        43        0
26 a node restarted without its peer knows it                       3875        0
27 no node says connected after writing alone                       6000        0
28 the history stays bounded                                       45892        0
29 a block with flipped bits is repaired from the peer                 8        0
30 a node never exits unasked, and always starts                     324        0
PASS: 0 promises broken, 30 of 30 tested; 340 rounds, 1875475 acknowledged writes, 517 power losses
```

"During recovery" means after the process began and before it logged that its store was open; in
some of those it had not touched the disk yet. "In a checkpoint" means within three flushes of a
write to a checkpoint file, seen at the block device; "snapshot" is a write to its first block.

Other runs at the same commit, also with nothing broken:

| Run | Rounds | Acknowledged writes | Power losses |
|---|---|---|---|
| A 4 TiB volume with the `threads` disk engine, seed 8 | 147 | 576,376 | 135 |
| Every scenario, 16 MiB area, seed 5 | 176 | 732,818 | 153 |
| Random faults, kills, pauses and power losses on 12 pairs, seed 11 | 674 | 1,756,631 | 879 |

The short form took 80 s on two cores (at 3c15fec, with a load on the other cores).

## Can it fail?

- The checker's unit tests give it hand-made records that differ from a good one in one observation.
- The disk's test shows that an `O_DIRECT` write is lost without a sync, kept with one, and can tear.
- A daemon whose `fdatasync` did nothing (`LD_PRELOAD`, `threads` engine, 73c8dc9) failed 7 of 8
  power rounds, on promises 1, 4, 12, 16 and 30. No other bug was planted for the drill.
- `audit` fails a real divergence when it is not shown the copy, and passes it when it is.

## Decisions

- **Rounds on a small area, not one long history.** Each round starts from contents read in full,
  so it is checked alone, in bounded memory, and a failure is a story of a few seconds. The price is
  that only 32 MiB of the volume is ever written, in 32 extents from its first byte to its last.
- **Floors, not a search for a linearisation.** A pair that may split has no single order to find.
  Every write is unique, so "nothing older than this write, from this time on" is one lookup.
- **"Connected" is taken from the node's own status.** The drill cannot know when a node noticed a
  cut. A status that lied would be caught by promise 27.
- **The disk is a FUSE file inside the drill**, not an NBD export: the drill can then hang it inside
  a chosen flush, or on a write to a chosen file, and snapshot it for a backup at no cost.

## Failed rounds, all of them the drill's own fault

Each was a wrong test, and so was changed. No load, seed or limit was changed to get a pass.

| What failed | Cause | Change |
|---|---|---|
| 11: connections lost "without cause" as both nodes lost power | The second node's power loss was dated after its kill | Dated from before the disk hangs (641ad85) |
| 11: EIO on a loser during `resolve --disconnect-clients` | The checker allowed a closed connection, but not an error first | Allowed for that node and flag only; `--keep-clients` now excuses nothing (90a2ce9). The documents do not mention this EIO |
| 9: an old disk served old data with the link cut | The checker counted a `connected` from before the disk was swapped | Only later statuses count (73c8dc9) |
| 22, 23: copies gave up their surroundings "for lack of space", twice in 551 rounds | The file that had filled the disk minutes before came back at a power loss, as its removal was not synced. The disks were not kept, but both nodes had lost power within 4 s of a removal, and the file's return was reproduced | The removal is synced, and `df` is kept with the evidence (7a5970d) |

## Not covered

Promises 31 to 46 of `PROMISES.md`, and:

- The load is a few thousand writes a second for each pair, not 15,000: the FUSE disk is slow. Sets
  hold at most about 8,500 blocks, so whatever the nodes do differently for large ones is untested.
- Few power losses hit a joining node (1 above), and promise 15 has only 12 observations, since it
  needs a round without restarts in which a full copy would stand out.
- Once a node has been stopped in a round, any later lost connection to it in that round is excused.
  After a disk has been full, so is any error on that node.
- Only ext4, and no delay or reordering on the link.
- `load` and `audit`, for separate machines, have been tried only on loopback, with kills.

## Repeated after the last fixes

By a second person, who wrote none of the project. The promises were listed again from the requirements,
`docs/guarantees.md`, the README and `twinvol --help`. That added 41 to 46, none of which the drill checks.

`make drill FLAGS='--seed 1152'` at 001210a, from a fresh clone: 8 pairs, 3 min 2 s with the build, on a shared
32-thread virtual machine that ran `make sim` at the same time. **No promise was broken.** Nor was one at 05deb16,
before the last fix (seed 1144: 334 rounds, 1,958,132 acknowledged writes, 516 power losses). Each was run once.

It had 514 power losses: 284 with unflushed writes at stake, 157 during recovery, 116 together with the peer, 78 while
resyncing and 25 in a checkpoint. Beside them: 89 kills, 33 pauses, 514 cuts, 8 old disks, 8 empty ones, 16 that
failed, hung or filled, and 28 resolutions with a fault in the middle. 1,263,505 reads were answered.

```text
promise                                                           tested   broken
 1 a write acknowledged while connected is on the peer            209502        0
 2 ... and still is after the peer loses power                     24662        0
 3 a read returns the node's latest acknowledged write            578483        0
 4 ... also after the node loses power                             46082        0
 5 a read returns only what was written to that place            1263505        0
 6 a write is atomic for each block                               842193        0
 7 what a connected node serves is on both disks                    2012        0
 8 a node that has served new data never serves old               247378        0
 9 a returning node catches up before it answers                   27258        0
10 a node without its peer goes on writing                          1004        0
11 requests fail only for the documented reasons                 3235789        0
12 once level, the volume has every acknowledged write           1006509        0
13 level nodes are identical, and verify agrees                      620        0
14 once faults stop, the pair settles by itself                     2295        0
15 resync copies only what changed                                    10        0
16 changed_blocks covers what was acknowledged alone                3868        0
17 if both wrote, the pair says diverged                              90        0
18 ... and neither side is overwritten meanwhile                  116258        0
19 no divergence unless both wrote alone                             214        0
20 diff shows every block that each side wrote                        68        0
21 resolve gives the winner's volume, or the merge                 14807        0
22 the loser's writes stay readable in a copy                    1558124        0
23 ... and on the winner too                                     1456591        0
24 both nodes list a copy until it is released                      1078        0
25 resolve refuses while the loser has clients                        34        0
26 a node restarted without its peer knows it                       2833        0
27 no node says connected after writing alone                       3868        0
28 the history stays bounded                                       42229        0
29 a block with flipped bits is repaired from the peer                 8        0
30 a node never exits unasked, and always starts                     330        0
PASS: 0 promises broken, 30 of 30 tested; 344 rounds, 1962060 acknowledged writes, 514 power losses
```

All of "Not covered" still holds. Thin in this run: promises 15 and 29 (10 and 8 observations), cuts that left a target
missing blocks (8), and power losses on a joining node (1). Earlier drills passed with the two bugs
that the flap storm then found, and the one at 05deb16 passed with the bug that 001210a fixes (needless copying to an
old disk). So this run does not show that those three are fixed.

One sentence of `docs/guarantees.md` promised more than the system does, until 001210a. After a fork, there is a copy
and a divergence only if the image is known to lack acknowledged writes, not if the target was owed only blocks in flight.

## On separate machines

At a673134: two 8-core servers and a client, with `twinvol-drill load` and `audit`. The machines' power loss keeps
direct writes, so this tests the real network and restarts, not the syncs.

| Round | Faults | Acknowledged writes | Reads | Broken |
|---|---|---|---|---|
| One writer, 85 s | 3 partitions (one of them one-way), 6 power losses, a pause | 95,863 | 156,063 | none of 8 promises tested |
| Both write, 36 s | a partition, 4 power losses; diverged, and resolved | 90,041 | 57,571 | none of 9; 28,122 checks of the copy |

`verify` found the nodes equal after each. The first round's faults were started on a timer, so the first of them may
have come before the recording. A first try at the second round recorded nothing, because a power loss hit the drill's
preparation; it was started again with the same seed and faults.
