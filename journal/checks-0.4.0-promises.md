# An independent check of the promises and the memo, for 0.4.0

The tester wrote none of the code. The machine had three to five times as much work as cores, so no wait was judged.
Power losses were real: a disk under ext4 dropped or tore its unflushed writes.

## What was checked

| Promise | By |
|---|---|
| A mirrored write is on both disks. A lone one is on its own, and is read back | The record, and the drill |
| One writer's cut is resynced with no loss. Of two, the loser's writes stay in a copy | The record, which reads those copies, and the drill |
| A node that restarts in a cut still knows of it | The drill, and the starts in a cut below |
| No old read while linked. No write comes back, is torn or lands late. Nothing changes under a holder | The record |
| A backup of `NAME@now` is of one moment | The record's last run |
| No committed sale is lost, one mount at a time, and a loss is reported | The database drill |
| An old disk or memo is found out, and an ordinary power loss raises no alarm | The restores below |

## The record and the drills

The recorder and its checker are not the project's. The checker first failed lying disks and a read of the wrong node.
The record's profiles had the defaults, `trailing_memo` on both nodes, that setting switched on each node under load, and one node on 0.3.0.

| Commit | Run | Outcome |
|---|---|---|
| 32f57c02 | Record: 54 rounds, 1.3 million writes, 116 power losses | No promise broken |
| 17e35314 | Record: 48 rounds, 1.9 million writes, 113 power losses | Two rounds were flagged, for trims of holes |
| 17e35314 | Record, with the rig mended: 24 rounds, 0.9 million writes, 67 power losses | No promise broken |
| 32f57c02 | Drill: 159 rounds by default, and 151 trailing | Each of the three of `accept-under-holder` failed |
| 17e35314 | Drill: 99 rounds by default, and 107 trailing; 138 power losses | Passed |
| 32f57c02 | Database drill: 37 rounds by default, and 45 trailing | One of `two-mounts` failed |
| 17e35314 | Database drill, mended: 44 rounds by default, and 45 trailing; 60,848 sales | Passed |

- Both failures were the drills' own. A restored node refuses an older process (K22), and each drill opened the volume itself.
  Round 122 of seed 1, which had failed on 0.3.0, was the drill's mistake too. All three are [changed tests](changed-tests/0.4.0-drills.md).
  D11's read of the writable export can still meet that refusal. Its read of the read-only one cannot.
- In the flagged rounds, a merge kept one node's write over the other's later trim. G55 allows that for a hole. The checker now works out from
  the record whether the block was empty on the trim's node, and each was. It cannot tell zeros with `NO_HOLE` from a hole.
- The recorder began `NAME@now` at 1 MiB, which is now refused (O31). So the first two runs checked no such backup.
- In the second run, one write failed with no fault of a disk. That was the stated limit of a TCP client on a flapping link.
- Not traced: one of that run's 51 stops ended after 7 s with "gave up on a clean stop". It had TCP clients, and snapshots and growths were
  being asked for meanwhile. Nothing was lost. It was not tried on 0.3.0.

## The memo

Each node had two disks, and started in a cut. Restores used `cp`, `rsync`, `tar` and `dd`, or an image of the data disk, after a stop, a kill or a power loss.

| Case | Tries | Outcome |
|---|---|---|
| Ordinary power losses, with the memo on ext4, XFS, btrfs, `fast_commit` or small inodes, or trailing | 140 | No alarm, and every sale |
| The release changes at each fault, to and from 0.3.0, in 14 tries on a full boot disk | 54 | The same |
| The memo's disk hangs or fails through 5,120 sales (K29) | 8 | No loss of either kind |
| The data disk goes back by one write in a burst, on the seller or the standby | 22 | Found out |
| The same with only the peer trailing, just after switching it off, or trailing beside 0.3.0 | 18 | Found out |
| The same with a trailing memo | 30 | Seven served old data, all as in cases 1 and 5. None followed a kill, a lull, a cut or a wait of 0.4 s |
| Random restores of data, memo and stamp | 90 | Each lost sale was reported. Five served old data until the meeting |
| The same across an upgrade or a return | 32 | Each lost sale was reported |
| A backup from a burst, and a power loss at once | 40 | Four were lost unreported, all as in the first gap |
| The design's own matrix of restores and touches, on ext4 | 132 | Four touches after a crash counted as restores, which is K30 |

The guarantees were not exact in three places, and now say these. None was changed in the code.

- The first gap stays open after a kill, since nothing then syncs the stamp. A power loss 2 s later hid the restore in 9 of 10 tries.
- Release 0.3.0 takes a trailing stamp for exact. If it makes the next start, data files that are written over in place are missed too: 2 of 10.
  A line that it would not trust could close that, at the price of an alarm after a stall.
- Those five had the memo put back with its times, beside an image of the data disk. 0.3.0 served old data in both that were tried on it.

A wrong guess: that btrfs or `fast_commit` would lose a new stamp's birth time, and so raise a false alarm. Neither did, on Linux 7.3.

## The earlier bugs' scripts

Of 83 on d4346356, 64 were ok, and 16 need guests and were not run. Nor were T22's. No regression was found.

| Script | Outdated by | Shown instead by |
|---|---|---|
| T26, with a second restart | The seller that has written more goes on | `restarts_of_its_daemon_do_not_stop_the_seller_that_has_written_more` |
| T47 | A remote writer needs a ticket | `a_busy_holder_whose_host_dies_loses_the_hold`. With a ticket the script passes, in 91 s |
| U7, the salvage | Format 8 mends the two blocks that it ruins | `a_salvage_of_a_damaged_log_finishes_beside_further_starts`. With the twin ruined too the script passes |

## Not run

K33 on real daemons, cases 2 to 4 of a trailing memo, the gaps that need a wrong clock, and live backups of the node's directory.
The drills ran fewer rounds than their targets in the Makefile do, and only on ext4.

## After the last fix

The record was repeated on a release build with the product's code of e8fd3ad2 and fresh seeds: with default settings, with `trailing_memo`, and beside 0.3.0.
All 50 rounds kept every promise, with 2.3 million writes, 1.9 million reads and 114 power losses. The checker failed its two controls, as it must.

## After early writes and the other work on speed

Another tester, who wrote none of the write path, repeated this with release builds and fresh seeds. dccab6d5 has the final write path, and 332d6cc4 lacks only a change to the service's notes.
The machine had one to three times as much work as cores, so **no wait was judged.** The checker failed its two controls, as it must.

| Build | Settings | Record: rounds, million writes, million reads, power losses | Drill: rounds, power losses | Database drill: rounds, sales |
|---|---|---|---|---|
| 332d6cc4 | Default | 49, 2.5, 2.2, 114 | 105, 71 | 24, 21,738 |
| 332d6cc4 | `trailing_memo` | 24, 1.5, 1.0, 70 | 105, 72 | 24, 27,424 |
| 332d6cc4 | One node on 0.3.0 | 26, 1.0, 0.9, 152 | | |
| dccab6d5 | Default; in some of the record's rounds the short patience | 15, 1.3, 1.5, 33 | 56 brief ones, 82; and `--auto-merge` | 2 of `recover`, 15,622 |
| dccab6d5 | `trailing_memo` | 16, 0.9, 0.8, 48 | 50 brief ones, 82 | |

| Promise | Checked by | Outcome |
|---|---|---|
| The brief: connected, a write is on both disks (B15, G4) | The record; drill 1, 2, 7 | Kept |
| The brief: separated, it is on its own disk and marked, and is read back (B14, B16, B17) | The record; drill 3, 4, 16 | Kept |
| The brief: one writer's cut is resynced, under load and through crashes, and only its changes move (B7 to B9, B18) | The record, with faults in long fetches; drill 12, 14, 15 | Kept, at up to 240 MiB |
| The brief: of two writers none is overwritten, and the loser stays readable (B19, B20) | The record, which reads each copy; drill 17, 18, 21 to 24 | Kept |
| The brief: a node that restarts in a cut knows it (B21), and histories stay bounded (B10, B11) | Drill 19, 26, 28 | Kept, for 40 flaps |
| No old read while linked. No write is torn, comes back or lands late. Nothing changes under a holder (G5, G20, G22, G29, G38, G64) | The record | Kept |
| `NAME@now` is of one moment (O31) | The record | Kept |
| An old disk is found out, a loss is reported, and none needlessly (B23, G31 to G33) | Drill 9, 34, 35, 43, 44; each round of the record | Kept |
| No committed sale is lost, and `recover` lists the loser's (B24, O86) | D1 to D18 | Kept |
| A request fails only where the manual says (G39, G40) | Drill 11 and 41. Of the record's errors, those with no fault of that node's disk just before were read | Each was a loser's client at `resolve`, a write that had sat through a pause, or a diverged node's dead disk |
| A narrow link takes under a tenth of the only writer's time (G60) | A trial of its own, before the freeze | **Broken** at 200 kbit/s, as at 8fc41983: [U373](bugs/U373-a-very-narrow-link-holds-the-only-writer.md) |

In one round two programs took turns on an exclusive volume, and the pair diverged twice with no cut. Each followed a pause of seconds, in which the other node took a holder. Both versions were kept.

### Aimed at the changes, before they landed

| Change | Trial | Outcome |
|---|---|---|
| Early writes | The source loses writes that the replica has, and then goes on alone over them, or its disk dies. 22 cases | At first, a take-back left answered writes on one disk until a fetch. That was mended before it landed |
| | The source's whole machine goes back by one answered write, while the target's memo works, hangs or fails. 12 cases, again on dccab6d5 | Each was reported, three as possible losses, just as at 8fc41983 |
| | The target goes back to 8fc41983 while it is ahead | A needless report of a loss. In a divergence the source gives errors until `resolve` |
| One flush | 438 power losses just after an answered write, whose commit's head was then ruined. On ext4 and XFS, beside reflinks, `xfs_fsr` and mapped readers | The echo was always there. After `e4defrag` it was not, as at 8fc41983, and [the guarantees](../docs/guarantees.md#limits-that-no-two-nodes-can-avoid) now say so |
| Rarer pings | Loss of 1 and 30%, hiccups, and cuts in the middle of a wait | The same splits and waits as without |
| The sweep's pace, the log's stock, writes that pass a resync | 33 rounds with long fetches, 600 MB of data or a tight disk | Nothing |

### The checker's own faults

- It flagged one read as old while linked. Both logs showed the link down for those 4 ms, between two samples of the status. It now leaves out the moments in which the rig resets the link, for G20 alone.
- The earlier mends had not been kept, and were made again: `NAME@now` is read from its start, and a trim may lose in a merge unless its block surely had data.

Not run: the build that is laid out by a profile, the drills at their full length or on XFS, the restores of the memo above, and a full disk beside the log's stock.
