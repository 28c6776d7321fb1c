# The independent promise check

`crates/drill` was written from the requirements, `docs/guarantees.md`, `docs/architecture.md` and
`twinvol --help`, by someone who read none of the store, the mirror, the daemon or the simulator.
`crates/drill/PROMISES.md` lists 72 promises: 36 are checked, and 36 are not, each with the reason.
The newest check is [the last section](#repeated-at-691386b-four-failures). The earlier ones had 30 and 16, and number the 16 from 31.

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

## Repeated at 6ca9b05

By a third person, who read none of the daemon, mirror, store or NBD code. The promises were listed again from the
requirements, the README and `docs/`. The drill gained six (31 to 36), and the list six more that it does not check.
Release builds, on 14 threads of a shared virtual machine. Each seed was new, and run once. **No promise was broken.**

| Run | Seed | Rounds | Acknowledged writes | Power losses |
|---|---|---|---|---|
| As `make drill`, on 7 pairs | 1411 | 368 | 3,405,928 | 517 |
| `--depth 128`, every scenario and then the power ones | 1412 | 100 | 4,397,533 | 154 |
| `--auto-merge` | 1413 | 21 | 231,028 tickets | 99 |
| `--only copied-backup,rollback`: 16 of each | 1414 | 34 | about 464,000 tickets | 66 |
| A 4 TiB volume with the `threads` engine | 1419 | 31 | 137,454 | 45 |
| The drill before these additions, at c61b9be, before the last fix | 1356 | 344 | 2,405,667 | 516 |

In 1412, 44 power losses and 37 cuts, kills and pauses came when the pair had acknowledged 15,000 writes a second or
more over the last 100 ms. In 1411, 18 and 13 did.

In 1411 each of the 517 power losses was followed by an audit of the stopped node, and 287 of those found entries that
were only in the store. Counted for each node, 254 resolves, 236 releases and 23 reverts took effect and were listed
once; 96, 10 and 3 did not and were not. A fault hit the middle of 25 resolves, 11 releases and 25 reverts.

```text
promise                                                           tested   broken
 1 a write acknowledged while connected is on the peer            255036        0
 2 ... and still is after the peer loses power                     50608        0
 3 a read returns the node's latest acknowledged write           1477773        0
 4 ... also after the node loses power                            116493        0
 5 a read returns only what was written to that place            3021441        0
 6 a write is atomic for each block                              2245641        0
 7 what a connected node serves is on both disks                    5867        0
 8 a node that has served new data never serves old               849171        0
 9 a returning node catches up before it answers                  257888        0
10 a node without its peer goes on writing                          2444        0
11 requests fail only for the documented reasons                 6433485        0
12 once level, the volume has every acknowledged write           1266694        0
13 level nodes are identical, and verify agrees                      678        0
14 once faults stop, the pair settles by itself                     2793        0
15 resync copies only what changed                                    11        0
16 changed_blocks covers what was acknowledged alone                4970        0
17 if both wrote, the pair says diverged                              81        0
18 ... and neither side is overwritten meanwhile                  125525        0
19 no divergence unless both wrote alone                             207        0
20 diff shows every block that each side wrote                        58        0
21 resolve gives the winner's volume, or the merge                 33293        0
22 the loser's writes stay readable in a copy                    2195250        0
23 ... and on the winner too                                     2101679        0
24 both nodes list a copy until it is released                      1414        0
25 resolve refuses while the loser has clients                        29        0
26 a node restarted without its peer knows it                       3786        0
27 no node says connected after writing alone                       4970        0
28 the history stays bounded                                      153637        0
29 a block with flipped bits is repaired from the peer                 8        0
30 a node never exits unasked, and always starts                     337        0
31 the audit log verifies, after any power loss                     1332        0
32 ... and lists just the decisions that took effect               24183        0
33 revert gives the last whole image                                  23        0
34 a backup that is copied in costs no acknowledged write             16        0
35 ... nor does a rollback, given the doubt copies                    16        0
36 auto_merge keeps both sides' writes, unattended                     0        0
PASS: 0 promises broken, 35 of 36 tested; 368 rounds, 3405928 acknowledged writes, 517 power losses
```

### Each new check can fail

At c61b9be, each within 7 rounds:

| Promise | Broken by |
|---|---|
| 31 | A daemon whose syncs of `audit.log` did nothing (`LD_PRELOAD`) |
| 32 | The planted bug `forgotten-deed`: a revert took effect, and was not listed |
| 33 | A wrapper that wrote one block after the revert |
| 34 | Leaving out the copying, so that the backup was put back in place: 1 of 9,017 sales was in neither the volume nor a divergence copy |
| 35 | The planted bug `no-doubt-copy`: 1 of 6,093 sales was lost |
| 36 | A wrapper that turned `auto_merge` off |

The first 42 rollbacks never needed a doubt copy: a backup that lacks up to 30 ms of a busy node's writes was always
recognised, or did no harm. It took a backup of an idle pair, one more write, and a power loss on both. Until that was
added, 34 and 35 had not reached the case that tells them apart.

### Three failed rounds, and two gaps in the documents

The first run of the new scenarios (49c7c27 against c61b9be, seed 1401) failed three rounds. No write was seen to be
lost. In both cases the system does something safe that the documents did not say, so they were changed, and so were the checks.

| What failed | What the system does | The check now |
|---|---|---|
| 14, twice: no verdict of *diverged* for a backup with lone writes | The restored node had been the source of an unfinished resync. Mirroring is refused, and that node serves nothing, until the peer is reverted. The runbook knew of the refusal; `docs/guarantees.md` said only "diverged" | Accepts a refusal only if the peer is missing blocks, runs `revert` there, and then demands every ticket. Reached twice at 6ca9b05 |
| 32: a `release` was in one log, yet the copy was still there | The release had taken effect on that node alone, and at the meeting the copy came back from the other. The log said both truly | Reads the effect on each node while they are apart. A copy that returns needs a later `copy` entry. Reached once since, at c61b9be |

The replacements (cee5882) were read by someone else: see [changed-tests.md](changed-tests.md). With just those two, seed 1401
passed. That commit also adds the idle backup, which changes the dice, so 1401 no longer plays the rounds that failed.

### Not covered

Promises 37 to 57 of `PROMISES.md`, among them the admin API, `fleet`, `events`, and the budget's rates. And:

- The heavy load is a burst of seconds on 32 MiB, not a depot's 20 minutes; 110 of its 154 power losses met a lower rate.
- The tickets are not in the record, so `twinvol-drill check` cannot judge them again. Nobody reads them until the end.
- Thin: releases and reverts that did not take effect, promises 15 and 29, and no power loss on a joining node in 1411.
- The drill passed at c61b9be with the bug that 6ca9b05 fixes, which the simulator found. So it does not show that fix.
- `make test` runs `--brief`, without the five new scenarios: 81 and 85 s, against 86 and 92 s before, on three threads each.

## Repeated at 2d2ca1c: two failures

After a change to the resync's pacing, by a fourth person, who read none of the product's code. A release build; the
runs shared 14 threads. Each seed was new, and run once.

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 7 pairs | 1451 | **1 of 279 rounds failed.** The run was cut short there, so its other promises have no final tally |
| `--depth 128 --pairs 3 --power-losses 60` | 1452 | Nothing broken, 34 of 36 tested: 49 rounds, 1,268,647 acknowledged writes, 65 power losses (7 at 15,000 writes/s or more) |
| The simulator | From 110,000,000 | **1 of 280,000 failed: seed 110273572.** Not fixed; see below |
| The simulator, `--restores` | From 120,000,000 | 0 of 65,000 failed |

`seed1451-pair5-round24-full-disk` broke promise 14. Both nodes wrote while a's disk was full. Node a logged "the disk has
failed (the disk is full); repair or replace it, then restart", and was still `failed` 60 s later, with 7.3 GB free. The
runbook says that a node rejoins by itself once there is room. The cause is not known, and the round was not run again.

Read afterwards, by the author, and **both still open**:

- **The full disk.** The store treats ENOSPC as lack of room only when it grows a file or appends to a checkpoint. On any other write, or a
  sync, it is a failed disk (`Store::complete`). Those go to reserved space, but ext4 can still need a block, to split an extent for one. Which
  operation it was is not logged. The cure is to try a refused write again while holding its commit; a refused sync must stay fatal.
  Nothing here involves the pacing change.
  *Since then:* fixed, and that guess was wrong. A restore by `cp` had left holes in the file. A refused write or sync is now held and
  tried again, and the node rejoins by itself. See [full-disk.md](full-disk.md).
- **Seed 110273572.** A was told to resolve in its own favour and disconnect the loser's clients, and lost power before it answered. B then
  adopted, and failed a client's write with `Replaced`. That looks right of B: the oracle's `may_yet_lose` learns of such an order only
  from its answer. Neither the oracle nor the system has been changed, and that reading needs a second person.
  *Since then:* a second person agreed, though the order was the default one, and replaced the rule. See [changed-tests.md](changed-tests.md).

## The disk that would not mount (seed 1461)

After a power loss, ext4 refused the drill's disk: "invalid superblock checksum". That superblock is two sectors, with the checksum
in the second. ext4 rewrites it in place and checks it before it reads its journal, and the drill kept or lost each sector by itself.
That disk was not kept, so this is inferred: losing power in a remount gave the same kernel message in 3 runs of 3.

A disk with 4 KiB physical sectors cannot tear it. One with 512-byte sectors could, and would need `e2fsck` before twinvol ever ran.
So page 0, which holds no file's data, is now kept or lost whole. Every other page tears as before. Running `e2fsck` before each
mount was not chosen, since it might also mend what the drill should see. A second reader agreed: see [changed-tests.md](changed-tests.md).

## Repeated at f7feddf: three failures

By a fifth person, who read none of the store, mirror, NBD or daemon code. The promises were listed again, which added 58 to 61.
Release builds, all side by side on a 32-core virtual machine. Each seed was new, and each run was made once and reached its tally.
**The drill broke no promise. Two simulated schedules and one scripted check failed, and are open.**

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 1501 | Nothing broken, 35 of 36 tested: 373 rounds, 3,193,930 acknowledged writes, 2,641,257 reads, 513 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 1502 | Nothing broken, 35 of 36: 124 rounds, 6,554,526 writes, 162 power losses |
| `--auto-merge --pairs 3 --passes 24` | 1503 | Nothing broken, 36 among them: 27 rounds, 520,400 tickets, 118 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 1504 | Nothing broken: 32 full disks, 32 restores, 644,901 writes, 63 power losses |
| The simulator | From 200,000,000 | 0 of 1,333,334 failed |
| `--restores` | From 210,000,000 | **2 of 333,333 failed** |
| The search with one fault | | 0 of 46,845 failed |
| `--debts`, which is [known to fail](two-way-debts.md) | From 220,000,000 | **15 of 25,000 failed.** Their traces were not read |
| The planted bugs, without the drill | | All 30 caught: 20 by random schedules, 27 by named tests. With no bug, both pass |
| Scripted checks of 39 to 61 | 1505 | **1 of 32 failed** |

In 1502, 75 power losses and 115 cuts, kills and pauses came at 15,000 writes a second or more. In 1501, 14 and 13 did.

### The failures

Neither the system nor a test was changed. What follows each is one reader's opinion, from the trace and the documents.

- **Seed 210270429, `--restores`: "B keeps no copy of what it sets aside".** B is restored from a backup that lacks two acknowledged
  writes, and passes for a node that crashed. It fetches two of their three blocks, is cut off, and is reverted. That makes no copy,
  though `docs/guarantees.md` says that what a revert sets aside becomes one. A still has those writes, but `revert` is meant for
  when A is gone for good. This may well be the system's fault.
- **Seed 210132211, `--restores`: "B reads w16 in cell 51, which must hold one of [12]".** A is restored from an unrecognisable backup, and
  writes alone. B then reads w16, which is the newest acknowledged write there, and the oracle wants the one before. This looks like the oracle's fault.
- **44: changing a key separates the pair for a moment.** The guide says "The pair stays connected", and `--help` "without separating the pair".
  The last step, `untrust` of the old key, closes the link that was made with it. The nodes log `separated` and a `cut`, and were level
  3 ms later. No client saw an error. It had failed the same way at ffa8c54, while the checks were being written.

### The scripted checks

Real daemons in a network namespace, with nftables, ext4 on loop devices, libnbd, the command line and HTTP. Each is one story, with at most one
client writing in the background, and no power loss. They are not in the repository.

| Promise | What was done, and seen |
|---|---|
| 39 | Writes during a paused resync were on the target after both nodes were killed, and it started alone |
| 40, 48 | A cut target served its image, forked, and kept what it had received. A used one read what it had, gave EIO after 10 s for the rest, and reverted. A full one gave up its image, and became level |
| 41 | One overlapping block, or only one node's consent, left the pair diverged |
| 42 | On a full disk a copy kept the loser's blocks, and gave EIO or the right data elsewhere |
| 43 | Either superblock was enough. A flipped bit in both, the checkpoints or the log stopped the start. The scrub and `verify` repaired a block; damage on both nodes was EIO |
| 44 | An untrusted key, another volume, a clone, and NBD clients without TLS or a certificate were refused. A tap saw no clear text on the link. Exports were exact and sparse, running or stopped |
| 45 | 2,400 unaligned writes and zeroes through both nodes, with three cuts, matched a model |
| 46 | An old backup with a lone write was diverged |
| 47 | A frozen, a shut-down and a full file system each gave the documented state, and the peer went on |
| 49 | Of ten cuts timed around a `resolve`, three left the decision on neither node and seven on both |
| 50 | `--dry-run` changed nothing. `--force` took only the block that the winner lacked |
| 51, 54 | A pause moved only the block that was read. A limit of 1 MiB/s moved 6.3 MiB in 6.0 s. Three pairs capped at 4 MiB/s read and wrote 40.7 MiB in 10.1 s, and two finished after the third was killed |
| 52, 53 | The log's counts matched the clients'. Every entry but the last was changed, removed and doubled, the end cut off, and the chain forged: all were found. A resolve outlasted an unwritable log and a kill |
| 55, 61 | A stranger's, a node's, a read-only and a revoked key changed nothing. A saved plan did only what it showed. A frozen node failed alone. An unknown copy was `failed` |
| 56 | `events`, `health` and the metrics agreed with `status` in four states |
| 57 | A pair made by b82a654 was upgraded one node at a time, across a change of protocol, with every write and its copy |
| 58 | `--finish` was refused before `trust`, and with the peer down; `--force` was not |
| 59 | With holes punched in its files and its disk full, a node said `failed`, gave ENOSPC, and rejoined by itself, four times out of four |
| 60 | After a revert in the middle of a merge, the next merge was refused on both nodes and for both winners. Forced, it lost nothing |

The checks of 58 to 61 fail on b82a654, which is before those fixes. Apart from the one that failed, the others were not shown to be able to.
One had a mistake in its set-up, an `init` without `--nbd-tls-client-ca`, which was mended before this run.

### Not covered

- 37 and 38, and the sizes and times of 57: nothing here measures speed. The heavy load is still seconds on 32 MiB, on one machine.
- On real nodes: a refused sync, a superblock that cannot be rewritten, `auto_merge` after a revert, the eight doubt copies, both disks replaced, the audit log's
  limits and its `undone`, `fleet`'s `unknown`, a revocation on an open connection, a slow reader of `events`, the alerts, and what the pages say.
- Thin in 1501: promises 15 and 29 (13 and 8 observations), and one power loss on a joining node.
- Ten planted bugs escape 30,000 random schedules, so for rules like theirs the long simulation says little.

## Repeated at 50ff22f: three failures

After the fixes for the above, by a sixth person, who read none of the store, mirror, NBD or daemon code. The promises were listed
again, which added 62 to 67. Release builds, side by side on a 32-core virtual machine that also ran `make test`. Each seed was new,
and each run was made once and reached its tally. **The drill and the scripted checks broke no promise. Two simulated schedules
failed, and are open. One planted bug was missed.**

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 1601 | Nothing broken, 35 of 36 tested: 363 rounds, 2,638,283 acknowledged writes, 2,019,700 reads, 513 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 1602 | Nothing broken, 35 of 36: 102 rounds, 4,685,041 writes, 163 power losses |
| `--auto-merge --pairs 3 --passes 24` | 1603 | Nothing broken, 36 among them: 27 rounds, 496,794 tickets found, 99 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 1604 | Nothing broken: 32 full disks, 32 restores, 332,185 writes, 58 power losses |
| The simulator | From 300,000,000 | **1 of 1,333,334 failed** |
| `--restores` | From 310,000,000 | 0 of 333,333 failed |
| `--debts` | From 320,000,000 | **1 of 333,333 failed.** `make sim` runs 100,000, and the first 100,000 of these passed |
| The search with one fault | | 0 of 46,845 failed |
| The planted bugs, without the drill | | **32 of 33 caught:** 20 by random schedules, 29 by named tests. With no bug, both pass |
| The 32 scripted checks of 39 to 61, unchanged | 1605 | All passed, the change of keys among them |
| Six new ones, of 62 to 67 | 1606, 1607 | All passed |

The drills had the same settings as at f7feddf, and made fewer writes: the machine was busier. In 1602, 63 power losses and 116 cuts,
kills and pauses came at 15,000 writes a second or more. In 1601, 10 and 2 did.

### The failures

- **Seed 300646388: "B does not serve its last whole image". Open.** Bits flip in B's data, and it is killed. At its start it drops its last
  commit as torn, and is judged an old disk. It adopts, with two blocks missing, and A is killed at that moment. B then does not serve an image, and the oracle
  wants it to. The run ends there, with no wrong read or lost write seen. The documents say both that an unused target serves its image and that an
  old disk serves nothing until it has caught up, so the fault may be the oracle's. That is one reader's guess, from the trace. Nothing was changed.
- **Seed 320299716, `--debts`: "A has failed, but its disk has not". Open.** A says `failed` as a sync completes, just after it has begun a new
  checkpoint. The oracle knows of no error, hang or lack of room that explains it. The cause is not known, and it may well be the system's fault. Nothing was changed.
- **`image-forgets-own-writes` was missed** by the random schedules and by the named tests. At f7feddf one incident caught it; the fix to `revert`
  made that story safe even with the bug. cbfff38 adds a second story and leaves the first as it was. I read it, and with it the bug is caught again. It changes only a test.

### The new scripted checks

Made like the others. Those of 62 to 66 were first tried at fab2a6f, and passed. On b82a654 only that of 63 fails, so the rest are not shown to be able to.

| Promise | What was done, and seen |
|---|---|
| 62 | A used target reverted, with and without a lone write. When its peer returned they were diverged, and every write was in the volume or a copy |
| 63 | Three keys were changed while both nodes sold, with no separation or error. `untrust` of the key in use closed the link, and a stolen old key was refused |
| 64 | A new node stayed `joining` beside an incomplete one until `revert`. `export` refused, and with `--zero-unreadable` gave new data or zeros |
| 65 | `release` was refused without `--yes`, and on both nodes without the link |
| 66 | With its log's pipe full, a node sold through five cuts |
| 67 | Both nodes reverted in the middle of a merge. For either winner, merged or not, every write was in the volume or a copy, on both |

### Not covered

- All that the check at f7feddf does not cover.
- On real nodes: the revert of a backup that passes for a crash (62), and the trim and the 256 MiB limit of 67.
- Thin in 1601: promises 15 and 29 (8 observations each). No power loss hit a joining node, and no ticket needed a doubt copy.
- Thirteen planted bugs escape 30,000 random schedules, which are run without `--restores` or `--debts`.

## Repeated at d760932: two failures

After the fixes for the above, by a seventh person, who read none of the store, mirror, NBD or daemon code. The list was compared with
`docs/guarantees.md`, the README and the runbook, which added 68. Release builds, side by side on a busy 32-core virtual machine. Each seed was new, and each
run was made once and reached its tally. **The drill and the scripted checks broke no promise. Two simulated schedules failed, and are open.**

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 1701 | Nothing broken, 35 of 36 tested: 378 rounds, 2,791,899 acknowledged writes, 2,539,774 reads, 521 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 1702 | Nothing broken, 35 of 36: 114 rounds, 5,087,018 writes, 157 power losses |
| `--auto-merge --pairs 3 --passes 24` | 1703 | Nothing broken, 36 among them: 27 rounds, 472,186 tickets found, 96 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 1704 | Nothing broken: 32 full disks, 32 restores, 621,631 writes, 67 power losses |
| The simulator | From 400,000,000 | **1 of 1,333,334 failed** |
| `--restores` | From 410,000,000 | **1 of 333,333 failed** |
| `--debts` | From 420,000,000 | 0 of 30,000 failed |
| The search with one fault | | 0 of 46,845 failed |
| The planted bugs, without the drill | | All 33 caught: 20 by random schedules, 30 by named tests. With no bug, both pass |
| The 38 scripted checks of 39 to 67, unchanged | 1705 to 1707 | All passed |

In 1702, 57 power losses and 99 cuts, kills and pauses came at 15,000 writes a second or more. In 1701, 11 and 8 did.

### The failures

Nothing was changed. Both fail the same way at 50ff22f, so the last fixes did not cause them. Each run ends at the oracle's objection, before the nodes
are level, so **neither shows whether the acknowledged writes survive**. The readings are one person's, from the trace and the oracle.

- **Seed 400287915: "block 5 differs, unmarked".** Bits flip in A's newest commit, and in the data of the one before, an acknowledged write.
  A starts without both. B still has the write, and neither has a mark for it. This looks like the limit of 68, which the oracle's `check_marks`
  excuses only after a real restore. If A then passes for a node that crashed, it is not clear what would make the two level.
- **Seed 410175955, `--restores`: "B keeps no copy of what it sets aside".** B is rolled back to a backup that passes for a crash, and lacks four
  acknowledged writes. It fetches two of their six blocks, is cut off, meets A again, and is cut off once it has adopted. A client's write then makes it
  fork, with no copy. A still has those writes. The documents allow that, if A keeps a doubt copy, so the oracle may have lost sight of them at the second meeting.

### Not covered

- All that the checks at f7feddf and 50ff22f do not cover, and 68 on real nodes.
- `--debts` had 30,000 seeds. Its last failure took 333,333 to find, so this says little about that fix.
- Thin in 1701: promises 15 and 29 (11 and 8 observations). No power loss hit a joining node.
- Thirteen planted bugs escape 30,000 random schedules.
- Each of the last three checks found two failing schedules among 1.7 to 2 million new seeds, apart from those known to fail. More seeds would probably find more.

**Played on afterwards, by the author,** in a scratch copy with only the two objecting checks switched off. That is a diagnosis, and not a pass.
In 400287915 the meeting finds A's disk old, and A fetches the block from B. In 410175955 the pair meets again with B as the source. In both, every
other check then holds to the end, so neither shows a lost write. I suspect the oracle in both, but did not find why it excuses no such fork in the second.
Neither the system nor the oracle has been changed, and **both seeds still fail**.

## Repeated at 691386b: four failures

After the fixes for the above, by an eighth person, who read none of the store, mirror, NBD or daemon code. The promises were listed again from the
requirements, the README, the guarantees, the guide and the runbook, which added 69 to 72. Release builds, side by side on a busy 32-core virtual machine.
Each seed was new, and each run was made once and reached its tally. **No promise was broken on real nodes, through 3,091 power losses under traffic.
Three simulated schedules failed, and so did a new check that an idle node writes nothing.** Nothing here checks a later commit.

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 1801 | Nothing broken, 35 of 36 tested: 342 rounds, 3,062,053 acknowledged writes, 2,575,444 reads, 513 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 1802 | Nothing broken, 35 of 36: 98 rounds, 4,668,420 writes, 161 power losses |
| The same with 500, for the sync that now starts earlier | 1812 | Nothing broken, 35 of 36: 279 rounds, 10,577,096 writes, 511 power losses |
| `--auto-merge --pairs 3 --passes 24` | 1803 | Nothing broken, 36 among them: 27 rounds, 481,586 tickets found, 91 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 1804 | Nothing broken: 32 full disks, 32 restores, 391,117 writes, 57 power losses |
| The simulator | From 600,000,000 | **1 of 1,333,334 failed** |
| `--restores` | From 610,000,000 | 0 of 333,333 failed |
| `--debts` | From 620,000,000 | **2 of 100,000 failed** |
| The search with one fault | | 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 38 scripted checks of 39 to 67, unchanged | 1805 to 1807 | All passed |
| 50 new ones | 1808 to 1811, 1813, 1814 | **2 failed, both of the idle node** |

In 1802 and 1812 together, 182 power losses and 183 cuts, kills and pauses came at 15,000 writes a second or more.

### The failures

I changed nothing, and only replayed the seeds for their traces. The readings are one person's.

- **Seed 620022636, `--debts`: "a power loss on A leaves Some(45) in cell 0, not one of [5, 11]".** A forks with write 45, and merges by force. The link is cut,
  both revert, and they merge by force again with B as the winner. Once level, A holds write 45, which it had acknowledged, where the oracle wants older contents.
- **Seed 620006910, `--debts`: "B has leaked 8 slots".** Two seconds after the last copy was released they are not free. B is in the middle of writing a checkpoint.
- **Seed 600841305: "A keeps no doubt copy of the writes in 0b1".** B is restored from a backup early on. Much later it reverts with writes in flight, writes alone,
  and meets A. The run ends at that adoption, so it does not show whether those writes survive.
- **An idle node's disk was written to**, in 2 of 6 states: connected, with and without a copy. In 300 s each disk took two writes, 12 KiB in all, and two flushes.
  No data file was modified, but the access time of `data/blocks` did, 60 s after the start. So it may be ext4 recording the scrub's first read.

### The new scripted checks

They run on the drill's disk, but for those of 69. Some were first tried on d760932, to debug them.

| Of | What was done, and seen | Can it fail? |
|---|---|---|
| Sparse traffic, 12 pairs, 4 with the `threads` engine | Bursts with lulls of 50 to 150 ms: 287,311 acknowledged writes and trims, 442 kills and 1,758 power losses. 462 were timed by a superblock write in service, and 519 by one at a start. Nodes were read alone 1,101 times, and both once level. Nothing was lost | With `fdatasync` doing nothing, 4 of 4 pairs fail |
| An idle node, in 6 states | Its disk's counters for 300 s. They stood still when separated, diverged, in a paused resync, and restarted after a power loss | It did |
| 68, in 12 ways | A node was quiet for 1.5 s or more and then killed or lost power, or was stopped cleanly. Bits were flipped in its newest commits, also with their data or one superblock. It refused to start 108 times of 108. With only a superblock or data damaged it started, and lost nothing else | 9 fail on d760932, which starts without a write |
| 67, in 18 ways | A trim of missing blocks: unanswered, acknowledged, or brought by a resync. Then one or both nodes revert, and they merge. Every write was in the volume or a copy, on both | 9 fail on d760932, which loses a sale |
| 69, in 2 ways | An old disk gave EIO and not its image, after a cut and after a restart. Beside an incomplete peer it was refused until `revert`, and its lone write was kept | Not shown |

### Not covered

- All that the checks at f7feddf and 50ff22f do not cover, but for the trim of 67. On real nodes, 70, 71 and most of 72.
- The 0.1 s of 68 as a bound, and a disk that garbles a sector as it loses power. The search with two faults was not run.
- Thin in 1801: promises 15 and 29 (10 and 8 observations), and one power loss on a joining node. No ticket needed a doubt copy, in 1801 or 1802.
- Fifteen planted bugs escape 30,000 random schedules.
- This is the fourth check running in which new seeds found failing schedules. More seeds would probably find more.

## Repeated at 10cc781: two kinds of failure

After the fixes for the above, by a ninth person, who read none of the store, mirror, NBD or daemon code. Listing the promises again added 73 and 74.
The same runs at the same sizes, once each, in release builds, on a 32-core virtual machine with a load of up to 145. **No write was lost and no read was wrong,
through 2,990 power losses under traffic, and no simulated schedule failed. But `verify` lost the link in 4 of 828 rounds, and the idle check failed again.**
Both are open. Nothing here checks a later commit.

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 1901 | **13 broken in 3 of 362 rounds**; 35 of 36 tested: 3,065,468 acknowledged writes, 2,624,237 reads, 519 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 1902 | Nothing broken, 35 of 36: 104 rounds, 4,255,192 writes, 160 power losses |
| The same with 500 | 1912 | Nothing broken, 35 of 36: 266 rounds, 9,914,363 writes, 511 power losses |
| `--auto-merge --pairs 3 --passes 24` | 1903 | Nothing broken: 27 rounds, 454,072 tickets found, 68 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 1904 | **13 broken in 1 of 69 rounds**: 350,361 writes, 54 power losses |
| The simulator; `--restores`; `--debts` | From 700, 710 and 720 million | 0 of 1,333,334; 0 of 333,333; 0 of 100,000 failed |
| The three schedules that failed at 691386b | 600841305, 620006910, 620022636 | All pass; two of them because [the oracle changed](changed-tests.md) |
| The search with one fault | | 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 70 scripted checks of 39 to 69, unchanged | 1905 to 1907, 1910, 1911, 1914 | All passed. As before, 18 of them fail on d760932 |
| Sparse traffic, 12 pairs | 1908, 1913 | Nothing lost: 285,175 writes and trims, 436 kills, 1,678 power losses. With `fdatasync` doing nothing, 4 of 4 pairs fail |
| An idle node, in 6 states, unchanged | 1809, 1909 | **All 12 failed** |
| New: every command's output and exit status | 1915 | 150 command lines, each to a terminal, a pipe, a slow 4 KiB pipe and a file: complete, with the documented status, and as at 691386b but for numbers, rates and temporary names |
| New: `release` in the middle of a slowed snapshot | 1916 | 18 rounds under load. Both nodes were killed, 6 times still in the snapshot, and each read alone: the copy stayed released, another was unchanged, and 256 later writes were there |

In 1902 and 1912 together, 175 power losses and 175 cuts, kills and pauses came at 15,000 writes a second or more. The two new checks were debugged on 691386b.

### The failures

I changed nothing, and repeated neither. The readings are one person's.

- **`verify` exited 1, "the link was lost before both nodes confirmed"**, on a level pair with no fault applied. One node fell silent, 2 to 6 s into the comparison.
  The pair was level again within 5 s, and the checker found nothing else in those rounds.
  - **A full disk queue stops the event loop**, which is the likely cause. During `verify` the main thread sleeps in `io_uring_enter`, in `blk_mq_get_tag`.
    To see it, write 64 MiB at random, hang a's disk, and run `verify` on b: `status` on a hangs, b separates, and `verify` exits 1.
    That happened 6 times of 6, and 4 of 6 at 691386b, so it is not new. One client's read of the hung disk does not do it.
- **Each idle node's disk took one empty flush in 300 s**, all 24 alike. No sector was written, so the two writes seen at 691386b are gone.
  Syncing a clean disk with no node on it counts exactly the same, so I suspect a `sync` of the whole machine, which was shared. I found none in those 300 s.
  The check cannot tell whose flush it is: it lacks a disk without a node beside the others.

### Not covered

- All that the check at 691386b does not cover; 73 and 74.
- The release in a snapshot ran on a tmpfs with the `threads` engine, without power losses. It does not see when the space comes back, and passed its one round on 691386b too.
- The abort at exit was not provoked here; [simulator.md](simulator.md) has the fresh clone that passed its test.

## Repeated at 58ba66c: one simulated schedule fails

After the fix for `verify`, by a tenth person, who read none of the store, mirror, NBD or daemon code. Listing the promises again added 75 to 77.
The same runs at the same sizes, once each and side by side, in release builds, on a 32-core virtual machine with a load of 50 to 173.
**No promise was broken on real nodes, through 3,695 power losses under traffic. One of 1,766,667 simulated schedules failed.**
Nothing here checks a later commit, of the system or of the oracle.

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs | 2001 | Nothing broken, 35 of 36 tested: 370 rounds, 2,124,093 acknowledged writes, 1,903,310 reads, 509 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 2002 | Nothing broken, 35 of 36: 110 rounds, 4,264,633 writes, 157 power losses |
| The same with 500 | 2012 | Nothing broken, 35 of 36: 273 rounds, 11,377,806 writes, 515 power losses |
| `--auto-merge --pairs 3 --passes 24` | 2003 | Nothing broken, 36 among them: 27 rounds, 429,920 tickets found, 91 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32` | 2004 | Nothing broken: 68 rounds, 241,406 writes, 63 power losses |
| The two drills that failed at 10cc781, unchanged, beside the rest | 1901; 1904 | Nothing broken: 346 rounds and 512 power losses; 68 and 66 |
| `verify` while the peer's disk hangs | 2021 to 2026 | After 3 s the link was up, `status` answered and `verify` was waiting, 6 times of 6. At 10cc781, 0 of 6 |
| The simulator | From 800 million | **1 of 1,333,334 failed** |
| `--restores`; `--debts` | From 810 and 820 million | 0 of 333,333; 0 of 100,000 failed. The three schedules that failed at 691386b pass |
| The search with one fault | | 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 70 scripted checks of 39 to 69, unchanged | 2005 to 2007, 2010, 2011, 2014 | All passed. As before, 18 of them fail on d760932 |
| Sparse traffic, 12 pairs | 2008, 2013 | Nothing lost: 269,031 writes and trims, 368 kills, 1,782 power losses |
| An idle node, in 6 states | 2009, 2019 | All 12 passed |
| Every command's output and exit status | 2015 | 150 command lines, in 4 ways: all passed, and as at 10cc781 but for numbers, rates and temporary names |
| `release` in the middle of a slowed snapshot | 2016 | 19 rounds passed, 6 of them killed in the snapshot |

In 2002 and 2012 together, 201 power losses and 189 cuts, kills and pauses came at 15,000 writes a second or more.

### The failure

**Seed 800390146: "A fails request 1140: Unavailable".** I changed nothing, and only replayed it for its trace. A is restored from a backup, found old and brought level,
and both nodes lose power in that instant. B is then restored from an older backup. When they meet, A undoes its adoption, both judge `NoWholeSource`,
and A fails a client's write, which the oracle does not excuse. The run ends there, so it shows neither a lost write nor that none is lost.
I did not find out whether the system or the oracle is wrong. [The oracle has since been changed](changed-tests.md) for it, in 4b25bd7; this check does not cover that.

### Two remarks

- **The idle check's failure at 10cc781 was never proved to come from outside the system.** Nothing was changed for it, in the system or in the check's assertion and timing.
  This time two disks with no node were watched beside each pair, over the same 300 s, and none of the 48 disks took a write or a flush.
  That fits a `sync` of the whole machine then, but the flush did not come again, so its cause is still unknown.
- **The control for sparse traffic was weaker than it read.** With `fdatasync` doing nothing, 4 of 4 pairs fail, but only at the last check of the audit log:
  the default engine's syncs evidently do not pass through that call. The four failures at 10cc781 also came only at the end. So I added the same control with the
  `threads` engine (seed 2027), and there 4 of 4 fail within 11 s: one loses an acknowledged write, and three do not start.

### Not covered

- All that the check at 10cc781 does not cover; 75 to 77.
- `verify` had failed in only 4 of 828 rounds, and a seed does not fix a drill's timing. That it failed in none of 1,262 is fair evidence; the hung disk is the direct test.
  That test ends after 3 s, and does not see `verify` finish.
- Thin in 2001: promises 15 and 29 (8 observations each), and two power losses on a joining node. Fifteen planted bugs escape 30,000 random schedules.
- New seeds have found failing schedules in five of the last six checks. More would probably find more.

## The simulator's part, repeated at 4b25bd7: nothing fails

After the simulator's change for seed 800390146, by its [second reader](changed-tests.md). The product is still that of 58ba66c, so the runs on real nodes were not repeated.
New seeds, once each, in the `sim` profile, on a 32-core virtual machine.

| Run | Seed | Result |
|---|---|---|
| The simulator | From 900 million | 0 of 1,333,334 failed |
| `--restores`; `--debts` | From 910 and 920 million | 0 of 333,333; 0 of 100,000 failed |
| The search with one fault | | 0 of 53,055 failed |
| The schedule that failed at 58ba66c | 800390146 | Passes, because the simulator changed |

## 73 to 77, first tried at fc1a021: 73 is broken

By their checks' author, with scripts on the drill's disks, seeds 2101 to 2105: 2.1 million acknowledged writes, 436 power losses, 205 kills and 345 cuts.
Each time 18 of 20 checks passed, and the 19 controls failed as they should. **`resolve` did not refuse with a full disk:** a full winner accepted, and a full loser
dropped the link without saying why. No data was lost. `verify` turned out not to repair a divergence copy, which the guarantees now say.
Three of the checks were [replaced after they failed](changed-tests.md#three-checks-of-75-to-77).

## Repeated at 53a7da8: the idle check fails, disturbed by another check

After the fix for 73, by someone who read none of the store, mirror, NBD or daemon code. Listing the promises again added 78 and 79.
The same runs at the same sizes, once each and side by side, in release builds, on a 32-core virtual machine with a load of up to 188.
**Nothing was lost or answered wrongly, through 3,969 power losses under traffic and 1,766,667 simulated schedules. The idle check failed, on all 12 pairs.**

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs, twice | 2201; 2231 | Nothing broken, 35 of 36 tested: 373 and 361 rounds, 2,264,525 and 2,052,238 acknowledged writes, 516 and 511 power losses |
| `--depth 128 --pairs 6 --passes 2 --power-losses 150` | 2202 | Nothing broken, 35 of 36: 110 rounds, 5,051,639 writes, 157 power losses |
| The same with 500 | 2212 | Nothing broken, 35 of 36: 285 rounds, 12,670,458 writes, 507 power losses |
| `--auto-merge --pairs 3 --passes 24` | 2203 | Nothing broken, 36 among them: 27 rounds, 440,312 tickets found, 101 power losses |
| `--only full-disk,copied-backup --pairs 4 --passes 32`, twice | 2204; 2234 | Nothing broken: 68 rounds each, 64 and 68 power losses |
| The simulator; `--restores`; `--debts` | From 1,000, 1,010 and 1,020 million | 0 of 1,333,334; 0 of 333,333; 0 of 100,000 failed. Four schedules that once failed pass |
| The search with one fault | | 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 70 scripted checks of 39 to 69, unchanged | 2205 to 2207, 2210, 2211, 2214 | All passed. As before, 18 of them fail on d760932 |
| The 20 checks of 73 to 77, unchanged | 2101, which had failed; 2241 to 2243 | All passed, and the 19 controls failed, each time: 1,924,498 writes, 357 power losses, 148 kills, 276 cuts |
| 17 new checks of what the fix could have broken | 2251 | All passed, and their two controls failed |
| Sparse traffic, 12 pairs | 2208, 2213 | Nothing lost: 275,464 writes and trims, 429 kills, 1,688 power losses. Both controls fail, on 4 of 4 pairs |
| An idle node, in 6 states | 2209, 2219 | **All 12 failed** |
| `verify` while the peer's disk hangs | 2221 to 2226 | 6 of 6 passed |
| Every command's output and exit status | 2215 | 150 command lines, in 4 ways: all passed |
| `release` in the middle of a slowed snapshot | 2216 | 17 rounds passed, 5 of them killed in the snapshot |

In 2202 and 2212 together, 218 power losses and 175 cuts, kills and pauses came at 15,000 writes a second or more.

### The failure

**Each idle node's disk took 12 flushes in 300 s, and no data.** So did each of the 24 disks beside them that had no node, at the same moments.
The check of 74 makes its partition tables with `sfdisk`, which syncs the whole machine (`strace` shows it), and I ran it alongside without knowing that.
It ran 12 times in those 300 s, each within a second of a flush. No node's disk took a sector, or one flush more than the disks with no node.
So the cause is my running the two together. I neither changed the check nor ran it again, and **it has not passed at this commit**.
Those syncs, 16 in all, also reached the disks of the other runs, and may have made a few power losses milder.

### Around the fix

- With the winner, the loser or both full, `resolve` and `--dry-run` refuse on both nodes, say why and change nothing, also after a cut.
  Once there is room, or an older copy is released, `resolve` works within 0.2 s, with no restart and no further write.
- With `auto_merge` and one full disk, the pair stays `diverged`, and is level within 2.4 s of there being room.
- A full node that alone wrote brings its peer level while it is still full, also after a power loss.
- **Only a node that says that it is full stops a decision.** A winner with too little room for the copy, whose writes have not failed yet, accepted 4 times of 4, and the pair
  then separated. With `auto_merge`, a full node that had restarted was `separated` too, and no longer `diverged`. Nothing was lost, and both became level once there was room.

### Not covered

- All that the check at 58ba66c does not cover, but for 73 to 77; 79. The new checks ran with one seed, and try neither `resolve --merge` nor `fleet resolve` on a full disk.
- The checks of 73 to 77 are scripts outside the repository, like those of 39 to 69. `make test` does not run them.
- Thin in 2201: promises 15 and 29 (13 and 8 observations), and one power loss on a joining node. Fifteen planted bugs escape 30,000 random schedules.

## Repeated at eb9341a: one schedule fails, and a dry run misleads

After the second fix for a full disk, by someone who read none of the store, mirror, NBD or daemon code. Listing the promises again added 80 to 82.
The same runs at the same sizes, once each and side by side, in release builds, on a 32-core virtual machine with a load of up to 160.
**On real nodes no write was lost and no read returned wrong data, through 3,880 power losses under traffic. One of 1,766,667 simulated schedules failed, and so did 13 new checks.**

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs, twice | 2301; 2331 | Nothing broken, 35 of 36 tested: 359 and 373 rounds, 2,429,385 and 2,295,384 acknowledged writes, 512 and 515 power losses |
| `--depth 128`, with 150 and 500 power losses | 2302; 2312 | Nothing broken, 35 and 34 of 36: 108 and 268 rounds, 5,207,294 and 12,398,129 writes, 163 and 520 power losses |
| `--auto-merge` | 2303 | Nothing broken, 36 among them: 27 rounds, 494,216 tickets found, 109 power losses |
| `--only full-disk,copied-backup`, twice | 2304; 2334 | Nothing broken: 68 rounds each, 67 and 66 power losses |
| The simulator | From 1,100 million | **1 of 1,333,334 failed.** Four schedules that once failed pass |
| `--restores`; `--debts`; the search with one fault | From 1,110 and 1,120 million | 0 of 333,333; 0 of 100,000; 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 70 scripted checks of 39 to 69 | 2305 to 2307, 2310, 2311, 2314 | All passed. As before, 18 of them fail on d760932 |
| The 20 checks of 73 to 77 | 2340 to 2343 | All passed, and the 19 controls failed, each time: 1,904,304 writes, 354 power losses |
| The last check's 17 around full disks | 2351 | All passed, and their two controls failed |
| Sparse traffic, 12 pairs | 2308, 2313 | Nothing lost: 262,693 writes and trims, 464 kills, 1,574 power losses. Both controls fail, on 4 of 4 pairs |
| An idle node, in 6 states, unchanged | 2209, 2219, which had failed | All 12 passed. The checks that run `sfdisk` waited until these and the drills had ended |
| `verify` while the peer's disk hangs | 2321 to 2326 | 6 of 6 passed |
| Every command's output and exit status | 2315 | 150 command lines, in 4 ways: all passed |
| `release` in the middle of a slowed snapshot | 2316 | 13 rounds passed, 4 of them killed in the snapshot |
| New: a full node that has restarted; `resolve` and `--dry-run` in random order | 2361 | **12 of 24 failed:** each one that began with `--dry-run` |
| New, added after that: the same, with the real `resolve` first | 2363 | 24 of 24 passed, and two controls failed |
| New: the same with `auto_merge` | 2361 | 6 of 6 passed |
| New: room to begin, and for all; not for all | 2361; 2363 | 8 of 8 passed; **1 of 4 failed** |
| New: the scrub repairs a copy (79) | 2361 | 6 of 6 passed: 808 damaged blocks, on the winner, the loser or both. With the scrub off, 3 of 3 read EIO |

### The failures

None of these checks was changed or run again.

- **`twinvol-sim replay 1101173448`: "A fails request 993: Unavailable".** A is asked to freeze an image and to `revert` just as it adopts a decision. Both succeed,
  and a later read of that frozen image fails. It fails the same way at 53a7da8. I did not judge whether the product or the oracle is wrong.
- **`resolve --dry-run` exits 0 where `resolve` would refuse** (81), if the full node has restarted and nothing has failed there since. That node does not yet
  say that it is full, so 78 holds. After one real refusal it does say so, and dry runs refuse too. The same fault spoiled this check's two controls.
- **After a `--merge` that a nearly full winner accepted, 11,000 of the 12,000 blocks that the loser wrote were EIO in the winner's copy.** They did not overlap, and both
  volumes had them. The 1,000 that `resolve` said it would keep were right, and `status` and the audit log said that the copy had given up the rest.
  My check is probably too strict, but the guarantees do not say that in a merge "the loser's own blocks" are only those that overlap.

### The fix

With the winner, the loser or both full, after a stop, a kill or a power loss, `resolve` refuses, with or without `--merge`, and says that a disk is full.
The link keeps its TCP connection, nothing changes, and it works within 0.3 s of there being room. At 53a7da8 the real `resolve` failed that check 4 times of 4.
With `auto_merge` the pair stays `diverged`, and is level within 5.2 s of there being room. That check passes at 53a7da8 too, since it starts to look 5 s late;
but there the audit logs show a cut for the full disk, 2 times of 2, and here none in 6. With room only to begin, `resolve` accepted 4 times of 4, and the pair separated until there was room.

### Not covered

- All that the check at 58ba66c does not cover, but for 73 to 80; 82; `fleet resolve` on a full disk. Each new check ran with one seed.
- The scrub was tried only after a restart, at 16 MiB/s, and with no fault while it ran.
- The checks from 39 on are scripts outside the repository. `make test` does not run them.
- Thin in 2301: promises 15 and 29 (13 and 8 observations); 2312 never tested 15. Fifteen planted bugs escape 30,000 random schedules.

## Repeated at b7e7a4f: nothing failed

After the fix to `--dry-run`, by someone who read none of the store, mirror, NBD or daemon code. Listing the promises again added 83 to 85.
The same runs at the same sizes, once each and side by side, in release builds, on a 32-core virtual machine with a load of up to 190.
**On real nodes no write was lost and no read returned wrong data, through 4,031 power losses under traffic. None of 1,766,667 simulated schedules failed.**
No older script needed a change for the fix. One check was [replaced](changed-tests.md#three-changes-after-the-check-at-eb9341a) before it ran.

| Run | Seed | Result |
|---|---|---|
| As `make drill`, on 8 pairs, twice | 2401; 2431 | Nothing broken, 35 of 36 tested: 368 and 351 rounds, 2,260,439 and 2,281,885 acknowledged writes, 521 and 509 power losses |
| `--depth 128`, with 150 and 500 power losses | 2402; 2412 | Nothing broken, 35 of 36: 111 and 265 rounds, 4,981,602 and 11,631,445 writes, 162 and 509 power losses |
| `--auto-merge` | 2403 | Nothing broken, 36 among them: 27 rounds, 475,720 tickets found, 86 power losses |
| `--only full-disk,copied-backup`, twice | 2404; 2434 | Nothing broken: 68 rounds each, 69 and 60 power losses |
| The simulator | From 1,200 million | 0 of 1,333,334 failed. 1101173448 passes, as do four others that once failed |
| `--restores`; `--debts`; the search with one fault | From 1,210 and 1,220 million | 0 of 333,333; 0 of 100,000; 0 of 53,055 failed |
| The planted bugs, without the drill | | All 36 caught: 21 by random schedules, 33 by named tests. With no bug, both pass |
| The 70 scripted checks of 39 to 69 | 2405 to 2407, 2410, 2411, 2414 | All passed. As before, 18 of them fail on d760932 |
| The 20 checks of 73 to 77 | 2440 to 2443 | All passed, and the 19 controls failed, each time: 1,843,234 writes, 371 power losses |
| The checks around full disks that were added at 53a7da8 | 2451 | All passed, and their controls failed |
| Sparse traffic, 12 pairs | 2408, 2413 | Nothing lost: 259,893 writes and trims, 382 kills, 1,744 power losses. Both controls fail, on 4 of 4 pairs |
| An idle node, in 6 states | 2409, 2419 | All 12 passed. Nothing that syncs the whole machine ran beside these or the drills |
| `verify` while the peer's disk hangs | 2421 to 2426 | 6 of 6 passed |
| Every command's output and exit status | 2415 | 150 command lines, in 4 ways: all passed |
| `release` in the middle of a slowed snapshot | 2416 | 17 rounds passed, 5 of them killed in the snapshot |
| A full node that has restarted, `auto_merge` and the scrub (79 to 81), unchanged | 2361, which had failed; 2461 | 44 of 44 passed, and 5 controls failed, each time. Of 8 of them, 5 still fail on eb9341a |
| The same, with the real `resolve` first | 2463 | 24 of 24 passed, and two controls failed |
| Room to begin, but not for all, as replaced (84) | 2463; 2363, which had failed | 4 of 4; 1 of 1 passed, and two controls failed each time |
| New: dry runs alone, as soon as a restarted full node says `diverged`, and once there is room (83) | 2471 | 6 of 6 passed: all 36 refused, and they said yes within 0.3 s of there being room. 2 of 2 fail on eb9341a |

### Not covered

- All that the check at 58ba66c does not cover, but for 73 to 81; 82 and 85; `fleet resolve` on a full disk.
- A dry run on the full node's *peer* still says yes for a moment after they meet: under 0.5 ms in the simulator, and never seen on real nodes. A real `resolve` refuses even then.
- A diverged node that is nearly full and holds an older copy, which now refuses where it used to give up that copy's surroundings, has no check of its own.
- The checks from 39 on are scripts outside the repository. `make test` does not run them.
- Thin in 2401: promises 15 and 29 (9 and 8 observations). Fifteen planted bugs escape 30,000 random schedules.
