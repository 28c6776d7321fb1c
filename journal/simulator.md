# The simulator

`crates/sim` runs two real nodes on a seeded disk, link and clock. `make sim` is the long run; `make test`
runs 4,000 of the same seeds, the search with single faults, and the scripted incidents.

## The second oracle: from outside

**Problem.** The first oracle (below, and at 3511fa8) was told by notices when a node adopted, forked or mirrored, and read its sets. It grew an excuse for
each exception, and some flags excused a block for the rest of a run. At most 32 blocks held data. Three planted bugs passed 100,000 seeds.

**Options.** Recovering a copy of each disk after every commit gives the exact sequence of versions, but by arithmetic costs about 60 ms a seed. A set of possible
versions for each node branches at every crash. What was built keeps three sets of *pieces* (one write in one cell) for each version: what it has, what it may have,
and what a read has ruled out. Each write remembers what it may have landed on. A node's claims in `status` decide what may pass between the volumes.
Each *disk* also owes a set of pieces, which must be in some version on it. That one rule is "no write is lost" and "survives either disk's death", and it goes into
a backup with the disk, so any disk may be restored at any time. The excuses are in `crates/sim/src/oracle/excuses.rs`; the differences from the first oracle are in
[changed-tests/round-2](changed-tests/round-2.md#the-simulators-oracle-schedules-and-planted-bugs).

**Wrong guesses.** It is not smaller: 2,400 lines against 2,070. "No longer behind" was taken for a switch, but a cut before the feed starts looks the same.
A leader was allowed all that its follower had, which hid the question of who may follow. And recovery's result has to be pinned, or a torn commit that comes back looks like
any unacknowledged write; that is what catches a recovery that ignores the hash chain.

**What it found in the new core.** About thirty bugs. Two lost an acknowledged write, and both needed a restored backup: a write of part of a block, through the peer,
replaced a suspect write before its copy was made; and forgetting a generation made a history prove more. Most of the others were a connection that saw a block go back,
an error where the peer could have served, or a late write.

**Cost.** 50,000 seeds took 79 s on 8 threads at a79a2b7, on a machine with 32 cores and a load of about 75. One seed in 128 has 1,000 to 5,000 blocks, and requests of up to a third of them.

**Not covered.** The daemon's sockets, TLS and disk engines; a peer that lies; a node restored with its memory; two promotions at once on one node; bit flips in a commit that
nothing has vouched for. `Stuck` is never reached, and `empty` is obeyed in about one `--switches` seed in a thousand.

## An independent check

The second oracle was compared with the first, check by check, by someone who wrote neither it nor the core.

**As first written it was not as strict as the first, and one of its excuses hid a real bug.** An abandoned write was allowed to land on top of a later write
of the peer's, on the argument that no pair could avoid that. But this pair does avoid it, by asking the follower. With the excuse removed, 3 of 20,000 `--restores` seeds
showed the one route on which it did not. A follower forwarded a write while a short cut held up its leader's verdict, and then lost power. The leader acknowledged
a newer write alone, and then applied the dead node's write over it, with no copy. The leader now asks about such a write too, and
`a_write_from_a_dead_node_does_not_land_after_a_meeting_that_a_short_cut_held_up` fails without that fix.

**It reads no inner set.** It calls `state`, `status`, `problems`, `copies` and `doubt_copies`, and exports copies of the disks. The world checks two notices for false complaints.
**Every random run and every case of the search ends with a read-back.** A scripted incident has one only if it calls `settle`, as most do.

### Each check of the first oracle

| At 3511fa8 | As first rewritten | Now |
|---|---|---|
| A read returns a candidate and pins it; no invented data; no torn block; extents; one reply to each request | As strict, or stricter | |
| A power loss leaves the volume right | Stricter in what it reads, but sampled less often on a large disk. Like the first, it stopped for good once a record was damaged | It skips only a disk that cannot be opened |
| No node starts as mirroring, says `connected` while it acknowledges alone, or fails without a fault | As strict | |
| Each error has an excuse | Stricter: a disk's fault excuses nothing once it has ended | |
| No automatic verdict when both wrote | Weaker: writes made after a restore could pass for writes in flight, and so could those that copied files lack | The first is restored. The second remains |
| No false divergence; no needless copy; a resync is no larger than what was written | Weaker: in a third of the seeds these were off for the rest of the run after 8 or 16 writes, as the history might be full | Writes are counted from when the pair was last level |
| An old disk is found only after a replacement | Weaker: one replacement or merge, or `auto_merge`, excused it for the rest of the run | Each new verdict needs a cause since the pair was last level |
| A lone write is marked | Weaker: off after a replacement. It is seen only in extents, and no longer at each start | It holds for the writes made after the replacement |
| Whatever differs is marked, and nothing that nobody wrote | It needed the sets. A lost mark shows as a stale read, and a needless one as a resync that is too large | |
| The history is bounded | Weaker: it counted only the 32 generations that `status` shows | It counts all that are remembered |
| A confirmed `resolve` was obeyed, and kept the loser's copy | Weaker: an answer that named no copy passed | Only a merge may name none |
| A copy holds the loser's volume, never changes, and is on both nodes when they are level | As strict for a copy that an operator asked for | No copy of any kind may be incomplete on a connected node |
| A doubt copy is made, and holds the volume's blocks | Weaker: its contents are unknown. Its release also excused the loss of every earlier write from the audit | The release excuses nothing. The contents remain unchecked |
| A frozen image stays as it was; `verify` finds no difference; no false report of damage; no leaks; the pair settles; a separated node answers | As strict. The ending in which no disk held a whole volume is no longer accepted | The read-back is repeated after the copies are released |
| Forks, whole images, seals, undone adoptions, `revert` and `force` | They no longer apply | |

Two checks are new. A node without a link must show, in reads of its replica, the acknowledged writes that it holds nowhere else; before, such a read could return anything.
And a client that was served through the peer may no longer be closed for that once the pair has been level, unless what it saw has been set aside or lost.

One more tightening was tried and withdrawn as wrong: that a write acknowledged while diverged never passes for one in flight. After two restores of one node with a `resolve`
between them, its disk is the same as after a crash (`--restores` seed 30386 at 3bdd9c4). The write is kept in a copy.

### The excuses

They are listed in `excuses.rs`, each with its argument, though some are applied in other files. The numbers are those of that list.

| Excuses | Could no pair of nodes avoid it? |
|---|---|
| 1, 2, 4, 5, 10, 12 | None could |
| 3 | None could, if a node must serve alone at its start. It is an exception to promise 2 all the same: a guest that restarts without its peer does not read its own latest write |
| 6, 7 | The two cases do look alike, but the choice is the design's. A pair could call both a divergence, at the price of an operator after ordinary crashes, or sync twice for each write. With copied files the node can tell, so there the excuse is too wide |
| 8 | Only the bounded history is forced. A divergence with an idle side after a promotion or a merge is a limit of this history, and so is a comparison of all data after any restore |
| 9 | It is a limit of this implementation. A guest's write could carry an ID that both nodes record |
| 11 | It is a limit too. What was read could be taken into the volume, as the design allows |
| 13 | None could while no sound copy exists. It also covers a sound copy on a peer that is resyncing or diverged, and a read that fails only once and is not retried |
| 14 | Most cases are forced. These are not: errors on a diverged node whose disk is out although its peer has a whole replica, needless refusals of late writes, and a copy or a frozen image that is given up on one disk because the other was full |
| 15 | It is a limit too. The store could keep its records twice |

### Planted bugs

The three bugs that passed every check of the first design, and ten others of the list, were planted again at 3bdd9c4. The random schedules caught each, by seed 1,703 at the latest.
Twenty new ones were aimed at the four rules and at the excuses, each against 4,000 seeds with fewer of the other two kinds.

| Caught by | Bugs |
|---|---|
| The random schedules, before the tightening too | `ahead-for-ever`, `unbounded-history`, `full-history-voids-marks`, `unknown-blocks-read`, `promote-drops-the-volume`, `diverged-reply-early`, `connected-without-copies`, `through-write-in-replica-only` |
| The random schedules, only after it | `never-asks`, `replica-unreadable`, `replica-reads-the-volume`, `copy-not-named` |
| Named tests only | `copied-files-pass-for-a-crash`, `no-doubt-copy`, `doubt-copy-of-the-new-volume`, `repair-not-written`, `repair-only-when-level`, `suspect-overwritten` |
| Nothing, until `a_volume_that_holds_a_copy_cannot_be_emptied` was written | `empty-without-proof` |
| Nothing | Leaving a writer's last unconfirmed writes in doubt (`wrote && !write.common` in `settle`). Their blocks are marked as changed anyway, and no run or story was found in which a client could tell. It is not in the list |

### What is still weak

The first three were narrowed later; see [swarm](swarm.md).

- The oracle does not know what a doubt copy must hold, or that one must be made. It knows a copy that no operator asked for only through what its disk owes, and releasing one
  excuses every earlier write from that audit, though not from the volume's. A replica's reads are checked only without a link, and before the run's first ordinary copy.
- Damage excuses one version of a block on both disks until it is overwritten, even after a repair. For `verify` and for complaints of damage it excuses the block for the rest of the run, as in the first oracle.
- A disk that has once been full excuses the surroundings of every older copy, on both nodes, for as long as that copy lasts.
- With a history of 8 or 16 generations, a restore or a decision still turns off the checks for false divergences and needless copies until several more writes have been mirrored.
- A merge after a restore may take either side's version of any block, provided that the loser's copy keeps the other.
- The schedules seldom reach an `empty` that is obeyed, or a write of part of a block over a suspect one.

# The first oracle, up to 3511fa8

## The problem: an oracle that does not share the node's mistakes

The model behind the design knew every node's marks. An oracle built that way agrees with a node that
keeps its books wrongly. Three designs were thought through, and only the last was built:

- *Rules over the whole history* ("no read is older than..."). Forks, merges and restored disks each need
  exceptions, and the exceptions would have swallowed the rules.
- *A set of possible worlds*, pruned by reads. It needs no hints, but it branches at every crash.
- *One expectation for each disk.* For each cell, the writes that a read may return, and for each volume, the
  acknowledged writes that it descends from. The node says only **when** it adopts, forks or mirrors, and which
  blocks it lacks or doubts. The oracle works out who wrote what, the direction, and what each copy must hold.

Real power losses alone missed a slot that was reused one commit too early (0 of 3,000 seeds). So the oracle
also recovers a *copy* of the disk, torn at a random moment, and reads it offline: 22 of 30,000.

The first schedules chose `resolve` blindly, and 200,000 seeds reached 1,004 forks that lacked writes and 30
refusals for an incomplete winner. With a compound "split" act and an operator who waits for a divergence,
100,000 seeds reach 4,966 and 399.

## Results

Wall time on 16 threads of a 32-thread machine that was busy with other work.

| Run | Commit | Cases | Failed | Time |
|---|---|---|---|---|
| Random schedules, seeds 0 to 999,999 | 159e42f | 1,000,000 | 0 | 242 s |
| The same, before the oracle's last correction (e9e6625) | 7a5970d | 1,000,000 | 8 | 251 s |
| Search: 15 faults at every step of 22 situations | 159e42f | 45,165 | 0 | 3 s |
| Search: every pair of 7 faults, at every two polls (`search --faults 2`) | 7a5970d | 6,134,800 | 0 | 803 s, suspended for about 260 |
| `make sim` after the last fixes, by someone else, on 32 threads beside the drill: seeds 0 to 999,999 | 001210a | 1,000,000 | 0 | 173 s |
| The same run's search with single faults | 001210a | 44,520 | 0 | 2 s |
| Both, before the last fix and the narrower excuse (8745b77) | 05deb16 | 1,044,520 | 0 | 168 s |

The bugs that it found are in `bugs-found.md`. A seed quoted there replays only at the commit before its
fix, because any change to the core or the schedules changes every run.

How often the first million reached each thing:

| | |
|---|---|
| answer | Compared 15,184; Done 4,794,134; Frozen 156,417; Resolved 331,007; Reverted 20,643; Verified 88,428 |
| damaged | repaired 26,989; unrepaired 70,321 |
| ending | level 999,953; neither disk holds a whole volume 47 |
| error | DiskFailed 1,388,507; NoSpace 145,923; NoSuchExport 97,864; Replaced 76,428; Unavailable 702,069 |
| fork | behind 49,062; level 20,940; reverted 20,824 |
| link lost | Closed 6,566,508; DiskFailed 89,058; DiskFull 13,526; DiskHung 18,880; Forked 21,558; Paused 70,127; Silent 554,152; Stopping 99,241; Stuck **never** |
| notice | Adopted 8,131,342; CopyMade 723,878; CopyReleased 686,163; DiskFailed 124,716; DiskFull 20,763; DiskHasRoom 14,721; JudgedAgain 234,672; Level 5,925,889; Mirroring 7,099,730; SurroundingsGivenUp 9,563; Used 755,171; WholeImageGivenUp 3,259; WritingAlone 2,266,746 |
| recovery | clean 5,184,829; interrupted 603,326; refused 5,154; torn 88,320 |
| refusal | Busy 337,464; Interrupted 405,775; LoserHasClients 5,325; NoLink 674,439; NoSpace 9,821; NoSuchCopy 452,388; NoWholeImage 621,680; NotDiverged 1,715,250; NotLevel 129,275; NotServing 138,053; PeerReachable 53,326; WinnerIncomplete 4,090; TooManyCopies **never** |
| rule | BothNew 2,069,599; BothWrote 1,466,174; EmptyDisk 202,738; Forked 242,854; NeitherWrote 3,487,352; NoSharedHistory 84; NoWholeSource 71,554; OldDisk 200,060; OldDiskWrote 16,945; OneWrote 2,873,460; OtherSize 22,914; OtherVolume 23,640; SameNode 22,887 |
| settled | kept 861,201; undone 212,852 |

`TooManyCopies` has a scripted test. `Stuck`, the meeting's last-resort timeout, has none here.

## The closing run, with new seeds

By someone who wrote neither the core nor the oracle, on 4 to 18 threads beside other work. **It found one bug**, in three seeds:
"A merge with an old disk missed an overlap" in `bugs-found.md`. The node was fixed, and the oracle was not changed for it.

| Run | Cases | Failed at c61b9be | Failed at 6ca9b05 |
|---|---|---|---|
| Seeds from 70,000,000 | 1,000,000 | 2 | 0, in 590 s |
| Seeds from 80,000,000, `--restores` | 250,000 | 1 | 0, in 372 s |
| Seeds from 90,000,000, first run after the fix | 1,000,000 | | 0, in 339 s |
| Seeds from 91,000,000, `--restores`, likewise | 250,000 | | 0, in 242 s |
| Search with single faults | 46,845 | 0 | 0, in 12 s |

The search with two faults was not repeated. A bug that takes 400,000 seeds to show may not be the last of its kind.

**`make planted` at 6ca9b05 catches all 25**, in 441 s, and passes with no bug. Each fails at least one named test. The drill was not run on them.

| Random schedules | Bugs |
|---|---|
| Caught by seed 18 | no-sync, early-reply, early-own-reply, lost-mark, no-promotion, reversed-direction, stale-resync-block, no-copy, copy-overwritten, forgotten-seal, unsealed-marks, no-doubt, skipped-checksum, dropped-doubt-copy |
| Caught later | no-fork-flag (111), early-slot-reuse (298), reuse-under-read (10,570) |
| Missed in 30,000 seeds, so only named tests catch them (how many) | no-doubt-copy (2), no-write-off (1), every-fork-diverges (5), no-head-start (2), image-forgets-own-writes (1), early-deed (3), forgotten-deed (4), late-overlap (1) |

**From a fresh clone**, in a bare Debian 12 that had only make, git, sudo, certificates and the Rust toolchain: `make demo` took 143 s and then
`.ci/run` 586 s, downloads and builds included, and all 391 tests passed. A user with sudo took 138 s and 592 s. Both ran at once at 6ca9b05,
on 18 cores that they shared with the runs above. At c61b9be the package's test had failed for want of `man`, and one
other test once (`changed-tests/round-1.md`). Under sudo the tests left files that belonged to root in `target/tmp`; `make test` now hands them back.
At 50ff22f, the same way, as a user with sudo, once, on 32 cores with a load of about 70: `make demo` took 88 s and `make test` 480 s, and all
425 tests passed. Chromium left a `~/.config` that belonged to root; `make test` now points it into `target/tmp`, checked with the two browser tests alone.
At 691386b, the same way, once, with a load of about 100: `make demo` took 92 s and `make test` 497 s; 433 tests passed and **one failed**, `a_stall_on_the_operators_machine_is_not_blamed_on_the_nodes`.
Repeated by hand, 3 of 420 stalled `fleet status` commands aborted after a right answer. A core showed a late thread seeding AWS-LC's random generator after `exit` had freed it.
At 10cc781, which fixes that abort, the same way, once, with a load of about 115: `make demo` took 98 s and `make test` 525 s, and all 435 tests passed.
At eb9341a, the same way, once, with a load that fell from about 70 to 10: `make demo` took 89 s and `make test` 378 s, and all 438 tests passed.
At 66783e4, on an otherwise idle machine: 73 s and 385 s, and all 439 passed.

## Can it fail?

Each bug below was planted alone in a copy of the tree at ce5f23e. The count is of failing seeds in 3,000.

| Planted bug | Caught |
|---|---|
| no sync | 2470 |
| reply before the peer's | 781 |
| reply before own sync | 724 |
| lost doubt | 1380 |
| no promotion | 1253 |
| early slot reuse | 0 |
| slot reuse under a read | 3 |
| no torn data check | 83 |
| reversed direction | 569 |
| stale resync block | 502 |
| no copy | 325 |
| forgotten seal | 141 |
| no fork flag | 47 |
| read does not mark used | 7 |
| read does not wait for durability | 99 |
| old disk unnoticed | 14 |
| replica ignores missing_at_start | 591 |
| surrender drops own | 11 |
| adopt announced early | 348 |
| hello before durable | 1 |
| merge takes wrong side | 242 |
| full copy | 290 |
| whole image leaks | 2051 |
| checkpoint unsynced | 1964 |
| interrupted writes readable | 0 |
| no sync at recovery | 2 |

Early slot reuse is now caught, as above. The other survivor lets a read see a write that a cut interrupted,
before it is applied again. The promises allow that, since such a write may take effect twice.

## Where the oracle was wrong

It was wrong far more often than the core, nearly always about a restored or emptied disk combined with a
crash or a fork. Each correction that lets more pass is its own commit, with its reason: 703e594, 0274e64,
d45213f, 84234a6, 2c22116, f8a1702, ce5f23e, 3e2a15b, 61f281d and e9e6625. The standing excuses head
`crates/sim/src/oracle/mod.rs`. These are limits of the system and not just of the oracle:

- A backup that lacks only the last writes of a session, which the peer never heard confirmed, looks like a
  node that crashed before syncing them. If it then writes alone, they are overwritten without a copy. A cut
  is enough to lose the confirmation. Closing this would cost a second sync for every write.
- If a source's disk dies in the middle of a resync, and the target goes back to its image and fills a new
  disk, a backup of the dead disk *taken after that adoption* is then treated as merely old.
- After a restore or a fork, a merge does not count a block of zeros as something to keep.
- A disk too full for a checkpoint stops the log. The node then reports a hung disk, and its writes wait,
  until there is room.

## What it does not cover

The daemon's sockets, TLS and disk engines. Requests longer than eight blocks, except zeroes. A failed sync
that loses pages which a later one reports as saved. Bit flips in a commit that nothing has vouched for yet.
The loss of a second disk before the first is refilled. The search tries each fault at each step of one order
of events, not every order.
