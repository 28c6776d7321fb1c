# The independent promise check

`testing/drill` records what clients send and get back while real nodes fail under load, and checks that record against
[48 promises](../testing/drill/PROMISES.md). It was written, and ported to [fetch-then-switch](fetch-then-switch.md), without reading the store, the mirror
or the daemon. The checks of the first design, with the old numbers above 36, are in this file at commit 3511fa8.

**Those checks took our documents as the truth, and so passed losses that we had documented.** The drill now judges by the requirements first.
Its excuses are listed in one place, and [each change to it](changed-tests/round-2.md#the-drill-cratesdrill) is on record.

## The paged store, snapshots, `grow` and `import`

A checker who wrote none of the code listed what the requirements, the guarantees, the promises, the page on backups and the changelog say, and ran real daemons of the dev profile against that.
**No acknowledged write was lost unreported, and no read was wrong.** Two ways to make a bad backup were found, and are fixed. The machine was overloaded, so no time limit was judged.

### Recorded under faults

This is [the harness below](#since-010), with data disks of 260 MiB. During the faults both nodes now also take, read and release snapshots, export increments, and grow the volume.
A snapshot must be one moment of the record, equal on both nodes, and never change. Its dirty bitmap must have each block that differs, and `qemu-img` must restore it.

| Commits | Seeds from | Rounds | Faults | Acknowledged writes | Snapshots | Increments restored | Grows | Result |
|---|---|---|---|---|---|---|---|---|
| c2bd10ed, c3e2e918, b72cc332 | 911001, 912001, 913001 | 231 | 341 | 837,341 | 1,004 | 924 | 147 | No breach |
| 17726202 | 915001 | 104 | 153 | 637,595 | 436 | 480 | 52 | No breach |
| **6f59c95c, after the last fixes** | 916001 | 77 | 119 | 394,351 | 333 | 372 | 52 | No breach |

In 18 rounds a disk with lone writes was destroyed, and each loss was reported. Fifteen snapshots went that had been taken during a fault which removed a disk.

### Aimed runs, between those commits

| Promises | Run | Result |
|---|---|---|
| B14 to B20, G39, G49, O35, O60 | An exact model of the volume, its snapshots and its copies, with 16 to 400 MiB in volumes of up to 16 TiB. 440 steps and 2,004,005 writes: power losses, divergences, `promote`, `import` and `grow` under faults, and full, failed, new and restored disks | Held. One run ended early by the harness's fault: a power loss took its unsynced filler file |
| G47, G61 | 325 lone starts, each with one damaged sector in `log`, `map`, `blocks` or a checkpoint | All started. 87 hits on data gave EIO there, and all else read right |
| G62 | 55 starts on files of two moments | 45 were refused, and 10 counted as old disks |
| G49, G63 | A volume that is larger than its disks | Snapshots went before a write failed, and overwrites went on after a trim |
| O50 | 42 stores of 0.1.0 and e75a101d, also diverged, cut off or on a full disk, with 62 power losses in first starts | Held |
| B8, B17, G20 | 38 meetings with 25,000 marks, at 2 to 50 Mbit/s. The node that was behind made 23,174 writes and 79,992 reads | No write was lost. Old reads came only with a cut or a dead source, or from clients that began before the link was up |
| O35 | A sale before or during a second import, in 18 orders | Each was in a copy on both nodes |
| O36 | The runbook as written, 10 times for SQLite on ext4 or XFS, and once for PostgreSQL | Every missing row was listed |
| | About 50 bad names, sizes and images | Each was refused with its cause, and left the volume as it was |

### Findings

| At c2bd10ed or c3e2e918 | Now |
|---|---|
| `export --since` to a pipe called a backing file that it could not see raw, though that was an increment. `qemu-img` then restored a wrong image in silence | Refused; seen at b72cc332 |
| With weekdays for names, `--overwrite` on the ninth day replaced a file in its own chain, and the week's backups could not be restored | Refused; seen at b72cc332 |
| `diff --files` missed a write to inline data, or a punched hole, in a file that the other side had removed or replaced | Fixed; seen at b72cc332 |
| `diff --files` omits a removal if the other side removed or replaced that file too. If the other side renamed it, the removal has the new name | Fixed: [N460](bugs/N460-diff-omits-a-removal.md) |
| After a new data disk, that node's audit log repeats each `settle` and each living snapshot, with the new time | Fixed: [N461](bugs/N461-a-new-disk-logs-decisions-again.md) |
| `empty` was refused on a full node whose peer held only 6 MiB, and the pair stayed apart. The node had a write in flight when it filled, which the peer may have lacked. The refusal does not say which condition failed | The check had asked the other node, whose log has the request. That had room and the only instance of many writes, so it was right to refuse, and now says why. In 44 more tries it was refused once, when the peer's data nearly filled the disk |
| A node kept 106 MiB, where its peer kept 45, 75 s after all was released and trimmed | Not seen in six more tries |

Not checked: time limits, memory, more than 400 MiB of data, the service, the fleet, `resize2fs` under a mount, and stores on XFS or btrfs.
This harness cuts the power by shutting ext4 down, which neither tears nor reorders direct writes. The brief drill passed at 17726202 with seed 915011: 41 rounds, 190,293 acknowledged writes and 46 power losses.

The rest of this file is about earlier code.

## Since 218fb709

A checker who wrote none of the code ran [the harness below](#since-010) again, against the same promises, and added runs for what is new. The machine was overloaded, so no time limit was judged.

| Run | Commits | Faults | Acknowledged writes | Result |
|---|---|---|---|---|
| Mixed faults, in some pairs with writes of up to 6 MiB. Seeds from 424201, 616101 and 717201 | c05f6a3f, 3668fb5e, 3f9ed259 | 623, with 312 power losses | 757,589 | No breach |
| Power losses, and data disks that go back by 1 to 5 writes. The node is then exported while stopped, or started alone | From carried commits to 3f9ed259 | 450 power losses | 44,755 | **5 stale exports** |
| One writer, which changes sides 186 times, through hiccups, lost packets, pauses and hung disks. Both nodes' reads must be the newest | 89932e13, 3f9ed259 | 757 | 257,934 | **Stale reads in one hiccup.** No divergence or failed write, and no `connected` after a lone write in 141 cuts |
| One of two paths fails | 89932e13 | 36 | 40,295 | No split. An earlier build split once, with 10% loss on one path |
| The whole drill, seed 515101 | 89932e13 | 257 power losses | 229,767 | **One of 188 rounds failed** |
| The brief drill with `--depth 64`, seed 515102 | 89932e13 | 43 power losses | 472,545 | Passed |
| The whole drill with `--depth 32`, seed 717101 | 3f9ed259 | 308 power losses | 1,543,872 | Passed |
| The database drill, seed 424212 | 89932e13 | 16 rounds | 20,978 sales | Passed. At c05f6a3f its last round failed, when the checker's own timeout killed the databases under inspection |
| **After the last fixes:** the first three runs again | 6df6d17a | 578, with 255 power losses | 297,740 | No breach |
| The brief drill with `--depth 16`, seed 818111 | 6df6d17a | 39 power losses | 166,895 | Passed |
| The database drill, seed 818112 | 6df6d17a | 16 rounds | 13,396 sales | None lost. One round failed, since the drill did not yet expect copied files to be a possible loss |

| Found at | What happened | At fe343fc3 |
|---|---|---|
| 89932e13 | The power fails just after a mirrored sale, and the data disk goes back to before it. The daemon said `OLD_DISK`, but `export` of the stopped node succeeded without the sale | Fixed; seen at 3f9ed259 |
| 89932e13 | The drill's `short-rollback` demands a loss even when only one sale went, and the memo has put it back | The drill is mended; 30 such rounds passed |
| 3f9ed259 | The holder of an exclusive volume moves to the target of a resync as that ends, and the link drops before the source hears of the end. The new holder goes alone after 35 ms, while the source reads old data under no lease. It showed in 20 of 100 aimed tries, and in none of 51 before the short patience | Fixed; none in 160 tries |

These held: 48 rollbacks or losses of both data disks, each mended or reported; 36 backups restored over a node that had sold on; 69 searches of the memo's device for plaintext; upgrades from 0.1.0, also diverged and through power losses;
694 long unaligned writes through cuts; `join` with old data, a full disk, and spent or cut tokens; 34 changes by `set` at a cut; key rotation; and `accept --backups`.
Not checked: the service, the fleet, `trailing_memo`, distant links, torn sectors, and resyncs of gigabytes.

## Since 0.1.0

A new harness, with its own NBD client and checker, was written from the requirements and the documents. It is not part of the project.
Each node was a process of the dev profile, with its memo and its data on two ext4 loop devices in memory. The machine was overloaded, so nothing was timed.

Four writers on one node or on each, and a reader and a backup job on both, used an 8 MiB volume in which a few blocks took most requests. A third of the pairs were exclusive.
The faults were cuts, resets, flaps, kills, stops, pauses, power losses of one node or both (also in a cut or a resync), and empty and old data disks. From 56c107a0 on, disks also hung for up to 8 s.

| Judged from the record | Promises |
|---|---|
| No read is torn, invented or older than a write that its node must have, and none goes back on a connection | B4, B14 to B18, B22 to B24, G5, G22 |
| The pair settles by itself with equal volumes, and one writer never diverges | B9, B11, B18, O30 |
| After a divergence each version is whole, and the loser's is a copy on both nodes | B3, B19, B20 |
| A node that restarts in a cut does not claim to mirror | B21 |
| A loss is reported on both nodes if lone writes went with a disk, and only then | G8, G33 |
| `NAME@now` and `export -` are each one moment; `verify` and `audit` pass | O31, O13, O26 |

| Commit | First seed | Rounds | Faults | Power losses | Acknowledged writes | Reads | Backups | Breaches |
|---|---|---|---|---|---|---|---|---|
| 174eeeda | 271801 | 355 | 536 | 327 | 602,979 | 519,411 | 1,441 | 0 |
| 8bfda5a6 | 314101 | 462 | 719 | 397 | 765,079 | 663,205 | 1,835 | 0 |
| 56c107a0 | 161801, 141401 | 419 | 649 | 314 | 1,384,006 | 994,232 | 2,072 | 0 |
| **218fb709, the last** | 173201 | 315 | 478 | 246 | 1,052,161 | 784,580 | 1,465 | 0 |

The checker finds a stale image that is planted in its record, and the broken pipe of 0.1.0. Errors were counted, and not judged. Apart from old or emptied disks, the only ones were a few EIOs on a paused node while both had writers.

| Commit | The drill, brief, on four pairs (43 of its 55 promises) | The database drill, 16 rounds |
|---|---|---|
| 174eeeda | Seed 271811 passed: 35 rounds, 98,876 writes | Seed 271812 passed: 17,715 sales |
| 8bfda5a6 | Seed 314111 passed: 36 rounds, 79,274 writes | Seed 314112 passed: 11,923 sales |
| 56c107a0 | **Seed 161811 broke promise 16**, since the drill still counted trims of holes. That record passes once zeros over possible holes are left out. The drill of bb965d5f cannot read it, but passed 24 rounds of that scenario with that seed at 218fb709 | Seed 161812 passed: 12,241 sales |
| 218fb709 | Seed 173211 passed: 35 rounds, 90,418 writes | Seed 173212 passed: 8,973 sales |

Attempts to break what is new found these:

| Found at | What happened | At 218fb709 |
|---|---|---|
| 174eeeda | In a second cut both nodes gave backups, and the stale one replaced the newer image | Fixed |
| 174eeeda | So did a holder that woke after a takeover. Stale backups also went on after `accept` on a standby, and on a node that had only reopened the volume | Fixed |
| 174eeeda | A daemon in a PID namespace of its own let a second writer in | Fixed |
| 4495141b | A seller that was frozen for a minute woke, and the node that had taken over stopped. The live database lacked 61 confirmed sales, and the pair was diverged | Fixed; seen twice on guests |
| 4495141b | Each export during a possible loss kept another whole image | Fixed |
| 4495141b | With busy writers on both nodes of a shared volume, both gave backups in 2 of 12 cuts | Not fixed; backups.md now says so |
| 8bfda5a6 and 0.1.0 | A node that its peer's writes had filled was still out 50 s after they were all trimmed. `status` names `empty` | Not run again |

These held at 218fb709: second writers beside nbdfuse, QEMU and fio; 27 uses of pipes and `NAME@now`; rebuilt servers, with restarts and power losses; rollbacks of a lone seller; cold backups; writes before a disconnect; trims and `NO_HOLE`.
Pairs of 0.1.0 upgraded whole when level, killed, cut, diverged, resyncing or holding a copy. Of its 971 options, JSON fields, metrics and exit codes, counted in each state, only `export --overwrite` on a stopped node differs, as the changelog says.

At 4495141b the service, on two emulated guests with PostgreSQL, kept every sale through a cut and a power loss in mid-move, a blackout in a cut, a vanished data disk and a bounced network, and it refused a second `nbd-client`.
The guests had `link_timeout` at 5 s and `disk_timeout` at 20 s, since with the defaults the overload kept breaking their link during the set-up.

**Not run:** the storm, large volumes and speed (B6, B7, B12, B13), the drill's long scenarios, the fleet and the admin API, the service's fence command, and chains of restores.
The harness's power loss shuts ext4 down without its journal, so it keeps direct writes that a disk's cache could lose.

## During the fourth landing of fixes

The harnesses here have checkers of their own, and are not part of the project. Every node was its own process.

| Commit | Run | Result |
|---|---|---|
| 4758c70 | An independent harness; both drills; the storm | 96 promises held, and O30 was broken. The drills passed 94 and 40 rounds, and every promise held in the storm |
| 4758c70 | Independent tests of the core, the clients and the operator's tools, and attempts to break each fix | Most of N123 to N150 |
| 7596207 | Another independent harness, seed 9401 | 103 promises held. O16 was broken at 10% packet loss (H3) |
| 4758c70, 1707b40, 7596207 | The simulator, from seeds 72,000,000, 80,000,000 and 81,000,000 | Four grave variations at the first, which pass now, and two grave seeds with `--restores` at the last |
| 6e431fa | A third independent harness, seeds 9506 and 9507: 362 runs and 1,154,066 requests | 97 promises held and none was broken. It does not check B6, B12, B13, G50, O1, O5 or O29. It excuses O10, which [L17](bugs/L17-a-missing-mount.md) narrowed. On fd06d48 it shows seven kinds of bug, and misses many others |
| 6e431fa | The drill, one pass, seed 9601; the database drill, seed 9602 | Passed: 98 rounds with 91,875 acknowledged writes and 64 power losses; 40 rounds with 37,187 sales |
| 6e431fa | The simulator, from seed 82,000,000: 300,000 ordinary, and 100,000 each of `--restores`, `--swarm`, `--holds` and variations | Four grave failures: two of the oracle (N151), N165 and N168. 27 had lesser ones |
| 6e431fa, and each later fix | Independent tests of the core, the clients and the operator's tools, and attempts to break each fix | Most of N154 to N188. They found faults in the fixes of N125, N145, N147, N149, N165, N167 and N168. The fixes of N177 and N182 were not attacked, N160 and N181 were only read, and no attempt reached N169's |
| fda890d, 59fde8f | The simulator, from seeds 83,000,000 and 85,000,000: 430,000 ordinary, 150,000 each of `--restores`, `--holds` and variations, and 130,000 `--swarm` | Nine grave failures, none of them in an ordinary schedule: N177, N180 to N182, N186 and N187. Their neighbours showed N183 and N184 |
| 8d66bcf | The planted bugs, with 3,000 seeds; the six fuzzers, 240 s each | All 88 bugs were caught. The fuzzers found nothing |
| **163add2, the last change to the product** | The third harness, seed 9610: 186 runs and 461,651 requests | 97 promises held, none was broken, and the same seven were not checked |
| 163add2 | The drill, one pass, seed 9611; the database drill, seed 9612 | Passed: 96 rounds with 148,394 acknowledged writes and 41 power losses; 40 rounds with 27,714 sales |
| 163add2 | The storm: 100 pairs, 40 flaps in 150 s, seed 9613, on a machine at 95% of its CPU | Every promise held, over 948,571 writes. It missed the limit of 6 threads (10). Eight nodes missed that on growth of memory, and two that of 4 generations for a split (4.03) |
| 163add2 | The simulator, from seed 88,000,000: 60,000 ordinary, and 30,000 each of `--restores`, `--swarm`, `--holds` and variations | **One grave variation** (N189). Five had lesser failures |

## During the third landing of fixes

| Commit | Run | Result |
|---|---|---|
| 72656f3, 4a57bce | A new independent harness with a checker of its own, seeds 9000 to 9025, about 13 million requests | No lost write and no wrong answer. It showed N54, N65, H3 and N100. It does not check B6, B12, B13, O20 to O22 or O29, and is not part of the project |
| 72656f3 | Independent tests of the core, the clients and the operator's tools | N90 to N97, N106, N108 and N109 |
| Each fix | Independent attempts to break it | Faults in the fixes of H3, N70, N109 and N111, and N110 to N116 and N118 to N121. The fixes of N113, N118 and N119, and R9's last rules, were attacked little or not at all |
| 72656f3 | The simulator: 200,000 ordinary, 120,000 `--restores`, 50,000 `--swarm` and 120,000 variations | Three grave failures: N73, N88 and N89 |
| 7750877 | The simulator, from seed 70,000,000: 60,000 ordinary, 10,000 `--swarm`, and 30,000 each of `--restores`, `--holds` and variations | No grave failure. Four schedules had lesser ones, and so did neighbours of the `known` stories (N74) |
| 14a9e86 | The planted bugs | 86 of 88 were caught, and the other two now have [tests](changed-tests/round-4.md#the-planted-bugs) |

## After the second landing of fixes

These runs used release builds of 9f8051c and new seeds, side by side on a 32-core virtual machine. Three fixes in the daemon came later: two of N48, and one of H16.

| Run | Result |
|---|---|
| An independent harness with a checker of its own, seed 8301 | No write was lost. It showed H3 behind its relay, and H16's lock, which has since been fixed. It also blamed a merge in which the winner's side held the loser's earlier writes as a guest, which is right by promise G14. Three reports were not settled: an old read on a `separated` node whose stalled link was still up, a check of health with readers that take no replies, and an `export` that took 11 s beside a hung disk |
| The drill, two passes, seed 8302 | Passed: 193 rounds, 271,639 acknowledged writes, 100 power losses |
| The database drill, seed 8303 | Passed: 40 rounds, 43,492 sales, none lost |
| The storm: 100 pairs, 40 flaps in 150 s | Every promise held, over 1,343,967 writes. It missed the p99 in resyncs (5.4 times, on a busy machine) and the limit of 6 threads (9), and 12 nodes missed that on growth of memory |
| The simulator, from seed 58,000,000 | No grave failure in 200,000 ordinary schedules or 100,000 with `--holds`, and **three in 100,000 with `--restores`** (N73). Nine had lesser ones (N74) |
| The planted bugs, at b304f32, with 3,000 seeds | The control passed. `copy-readers-sent-away` and `copy-shrunk-without-proof` were **missed**, and the others were caught. They had not built for some time |
| The fuzzers, 300 s each, before the last fields were added to the formats | Nothing was found. They had not built for some time either; `make test` builds neither |

Independent checks of the changed tests found these wider than their arguments:

- The oracle's `may_be_overtaken_by` also counted turns on a link that was already cut. It now needs a message on that link.
- The oracle's `loss_announced_on` was not cleared when a loss ended. It is now used once.
- The drill's `split-backup` allows a `resolve` whenever the backup has writes in doubt, which is in most rounds.

## After the first landing of fixes

These runs used release builds and new seeds, side by side on a 32-core virtual machine at loads of 30 to 45. **No run with real processes lost an acknowledged write unreported.** The [index of bugs](bugs/README.md) has what they found.
One fix, e070f99, came after e6ef57f.

| Commit | Run | Result |
|---|---|---|
| e6ef57f | An independent harness with a checker of its own, seed 7013 | 191 episodes, 228,815 acknowledged writes and 576,287 reads. Two episodes failed: N22 and N37. It does not check B6, B10, B12, B13, O1, O2, O5 or O29, and is not part of the project |
| e6ef57f | The drill, one pass, seed 270106 | 96 rounds, 125,718 acknowledged writes, 49 power losses. **One round failed:** `trickle`, which is the open part of H3 |
| e6ef57f | The database drill, seed 270107 | 60 rounds, 43,594 sales, none lost. **Two rounds failed.** One is N35. In the other, the link timed out just after a short cut had healed, while the drill was running `verify`, which it does not repeat |
| 4f0aba3 | The storm: 100 pairs, 40 flaps in 150 s, seed 270108 | Every promise held, over 899,823 writes. It missed the p99 in resyncs (3.4 times, on a busy machine) and the limit of 6 threads (8). A few nodes missed the limits on idle CPU and on growth of memory |
| e6ef57f | The simulator, from seed 27,000,000 | No grave failure in 60,000 ordinary schedules, 15,000 with `--restores`, 15,000 with `--holds` and 8,000 with `--swarm`; 13 had lesser ones. Two of 20,000 variations of the stories were grave, and 271 lesser. See N36 |
| 4f0aba3 | The simulator, from seed 28,000,000 | **One grave failure in 100,000 ordinary schedules, and four in 40,000 with `--restores`.** None in 30,000 with `--holds` or 15,000 with `--swarm`; 19 had only lesser ones. See N36 |

The rules of the oracle and the drill that were then found too wide have since been narrowed; see N40, N42 and R9.

## The five rules for the edges

Both drills were brought up to the rules without reading the product or the simulator. They catch 2b84136 in every new scenario; the figures, and each
changed check, are in [the list of changes](changed-tests/round-3-drills.md). These runs used release builds and seed 1, with 6 pairs for `make drill` and 4 for
`make database-drill`, side by side on a 32-core virtual machine that other work kept busy, at loads of up to 80.

**In no run was an acknowledged write lost or a read answered wrongly. But `make drill` has not yet passed a whole run.**

| Core | Run | Result |
|---|---|---|
| c2f50ff | **`make drill`, after the last fixes** | 396 rounds, 2,115,601 acknowledged writes, 507 power losses. **1 round failed:** finding 7 |
| c2f50ff | **`make database-drill`, after the last fixes** | Passed: 200 rounds, 190,755 sales, none lost |
| c2f50ff | `scripts/planted --seeds 3000` | All 88 bugs were caught, and the control passed |
| 7db4e50 | Both, interrupted for a newer core | 91 and 49 rounds had passed. The six block rounds that were under way failed when the interrupt stopped their nodes |
| 10d8fb6 | `make drill` | 401 rounds, 2,520,058 acknowledged writes, 513 power losses. **1 round failed:** finding 4 |
| 10d8fb6 | `make database-drill` | Passed: 200 rounds, 224,425 sales, none lost |
| 8926c5c | `make drill` | 385 rounds, 2,626,309 acknowledged writes, 513 power losses. **2 rounds failed,** both by the drill's own fault in 14. With that mended, 28 rounds of `lone-copy`, `old-disk` and `both-write` passed, two of which met the same situation |
| 8926c5c | `make database-drill` | 200 rounds, 239,189 sales, none lost. **2 rounds failed:** findings 5 and 6 |
| 8926c5c | The short tests of both crates | Passed |
| 0f292f6 | Both, stopped early for a newer core | 237 and 128 rounds. **2 block rounds failed:** findings 3 and 4 |
| 1f0c85f | `make drill` | 402 rounds, 1,835,569 acknowledged writes, 519 power losses. **2 rounds failed:** finding 3, and a wrong inference of the checker |
| 1f0c85f | `make database-drill` | 200 rounds, 193,520 sales, none lost. **8 rounds failed:** 7 by findings 1 and 2. In the other a paused daemon died of a SIGHUP when the shell that had started the run ended, as a stopped `sleep` does too |

| | Where | Finding | Now |
|---|---|---|---|
| 1 | `empty-directories`, D10 | Both nodes start without their disks, and record a loss. It stays critical after both disks are back intact | Fixed |
| 2 | The same | That loss of the whole volume is given as "up to 1 block" | Fixed |
| 3 | `promote`, 14 | A partial copy that both nodes have counts as being on one disk, so a diverged pair never says that it is mirrored | Fixed |
| 4 | `fetch-fills`, 14 | A fetch of 384 MiB ran at 1 to 13 MiB/s, and was 78% done at the limit of 60 s. The whole round usually takes 8 to 20 s. The likely cause is the pacer: while other programs slow the clients down, it sends only one block for every four of their writes. That was not confirmed | **Open**; seen twice |
| 5 | `lost-disk`, round 31, D10 | b's disk hangs, a sells alone, both lose power, and a's disk is replaced. `accept` on b does not clear the loss on a, although they are linked | Fixed |
| 6 | `stall`, round 129, D14 | With no fault, a node fell silent for 0.7 s during `verify`, just after its holder was killed. The logs do not show whether it was starved or blocked | **Open**; not seen again |
| 7 | `late-hang`, pair 5, round 19, promise 37 | One node's disk hung for 0.8 s, during a cut of 0.76 s. The peer wrote alone. The first node's held-up writes were then applied on top of those, and acknowledged to clients that were still waiting. That order is a legal one, since the writes overlapped in time, but 37 forbids it. The node seems to have met its peer before it called its own disk hung, which is what marks such writes as late | **Open**; 1 of 16 such rounds in the last two whole runs |

Two gaps against the requirements are in the design itself, and are [listed as not checked](../testing/drill/PROMISES.md#not-checked-here). A data disk that is rolled back by
less than a second may be served alone. So may an outdated disk, if the node's whole directory failed with it. `--depth 128` and `--auto-merge` were not run on the new core.

### The simulator under the five rules

The goal is no grave failure in 1,000,000 ordinary schedules, 200,000 of the swarm and 100,000 with holds. **It has not been met.**
Each run used fresh seeds, on 192 cores. Both the core and the oracle changed between runs; the oracle became stricter before the fourth.

| Core | Ordinary | `--swarm` | `--holds` | Grave, for each kind | Only lesser |
|---|---|---|---|---|---|
| An early one | 192,000 | 120,000 | 80,000 | 6, 17, 1 | Not kept |
| e0304f0 | 336,000 | 201,600 | 100,800 | 0, 7, 3 | Not kept |
| 0d85979 | 1,008,000 | 201,600 | 100,800 | 12, 6, 2 | 81, 23, 1 |
| 10d8fb6 | 1,008,000 | 201,600 | 100,800 | 7, 5, 1 | 57, 32, 0 |
| 7db4e50 | 1,008,000 | 201,600 | 100,800 | **5, 2, 1** | 136, 27, 5 |

One fix to the core came after the last run. Of 67 ordinary seeds that had closed a connection without need, 66 now pass.
The lesser failures that are left are mostly false losses, many of them with a history of 8 or 16 generations in place of the usual 4,096. Fifteen are kept as `known` stories.

The 23 open grave failures are in `crates/sim/stories/open`. All but two restore or replace a disk. The first four rows are the verdicts of an independent check; the others are a first reading of each trace.

| Story | What happens | Whose bug |
|---|---|---|
| `restores-12632` | A rollback hides a sale, a merge sets it aside, and the other node is then restored to just before the merge. Its resync overwrites the sale with no copy and no loss. In the one trace that was read to the end, the first node's copy of writes in flight still has it | Product |
| `restores-5317` | Both machines are restored, one after the other, while a sale is half fetched. No loss is reported | Probably product |
| `ordinary-1035812`, `swarm-3030895` | An operator releases the only version of a write; a copy bears the peer's name | Oracle |
| `ordinary-1242225` | An operator accepts a blank volume, and the simulated operator then never acts on the refusal | Oracle |
| `ordinary-6923980`, `swarm-4051936`, `swarm-4122576`, `ordinary-6224901` | The disks' names are swapped; a guest's reply comes late; both disks are emptied and a memo goes too | Probably oracle |
| `ordinary-4613101`, `ordinary-4619766`, `swarm-4112044`, `swarm-4024688`, `swarm-4065455` | After a rollback a sale passes for a write in flight. A connection sees it go, or one node lacks it | Probably the price of rules 3 and 4 |
| `ordinary-4077749`, `swarm-6017839`, `ordinary-6652514` | After a rollback, a copy's map of changed blocks lacks a block that only this version had | Probably product |
| `ordinary-4530593`, `ordinary-6633903`, `swarm-6074765` | After several restores a node says `current`, but lacks writes | Not known |
| `holds-4085518`, `ordinary-6577348`, `holds-6048857` | After three to five restores, a loss ends unasked, or is not reported. In the second it had been accepted once before | Probably product |

The rest of this file is about earlier code.

## It fails on the first design

Against the release binary of 3511fa8, seed 1, 8 rounds of each unless another number is given.

| Scenario | Promise | Rounds that broke it |
|---|---|---|
| `late-pause`; `late-hang`; `late-cut` | 37: an abandoned write replaces the peer's later one | 8; 2; 2 |
| `cut-resync` | 11: EIO on a resync's target | 7 |
| `power-diverged`; `promote` | 40: a diverged pair's writes are on one disk | 5; 8 |
| `bad-disk` | 41: a failed disk stops its clients | 2 of 2 |
| `original-disk` | 35: sales are lost when the original disk is put back | 1 of 4 |
| `split-backup` | 3 and 19: stale reads and a false divergence | 1 of 6 |

## What it found in the new core

All were fixed in the product, and none came back in later runs.

| At | Seed | Finding |
|---|---|---|
| 196a497 | 2 | `promote --force` refused a partial replica |
| d2038d0 | 4 | **An acknowledged write was lost.** A write that the follower had forwarded, and whose client had gone, was ordered after the leader's later write. A pause or cut shorter than the link timeout was enough |
| d2038d0 | 4 | A merge took a write in flight from the peer's client for this side's own. It saw a false overlap, and moved a later, acknowledged write to a copy |
| d2038d0 | 4 | The winner's audit log lacked a `resolve` if the loser lost power just after its switch |
| 9706537 | 8 | After a pause a write got EIO for conflicting with itself |
| 9706537 | 8 | A merge with whole replicas fetched all the winner's changes again |
| 33bc655 | 1 | The winner's audit log lacked a `resolve` after the loser's disk was put back |

## Results

Release builds, on a 32-core virtual machine that other work kept at a load of 20 to 80.

| Run | At | Seed | Result |
|---|---|---|---|
| **`make drill`, after the last fixes** | 27bc151 | 1 | **Nothing broken:** 387 rounds, 3,076,798 acknowledged writes, 513 power losses |
| The same | 327b05c; 4940390 | 1 | Nothing broken: 528 and 515 power losses |
| `make drill`, 8 pairs, 8 min 18 s | a79a2b7 | 1 | 370 rounds, 2,538,861 acknowledged writes, 520 power losses. Nothing was lost or answered wrongly. **One round broke 41**: see below |
| The same, 9 minutes | ac4251c | 1 | 369 rounds, 2,056,622 acknowledged writes, 521 power losses. **One round failed**, by the drill's own fault: it asked for `empty` while a copy was held |
| `--depth 128 --pairs 4 --passes 2 --flaps 8` | cc9a05f | 9 | Nothing broken: 81 rounds, 1,943,671 writes, 88 power losses. 35 faults came at 15,000 writes/s or more |
| `--auto-merge --pairs 2 --passes 16` | f2c0924 | 5 | Nothing broken, 36 among them: 18 rounds, 59 power losses |

**At a79a2b7, and since fixed.** A node with a hung disk was serving through its peer, which lost power and restarted. When they met again, the node closed three
clients' connections, although the peer had all their writes. The check was not changed. Connections are now closed only if the peer lacks what they may have seen.

Three earlier whole runs, at d2038d0, 33bc655 and 2709daf, failed. The causes are above, or in [the list of changes](changed-tests/round-2.md#the-drill-cratesdrill).

## The simulator, at 327b05c

**The million schedules are not clean.** 12 of 1,000,000 failed, and so did 4 of 100,000 with `--holds`. There was no failure in 100,000 with `--restores`, in 30,000 with `--switches`, or in the 67,575 cases of
`search --faults 1`. The seeds replay at that commit. The causes are from a first reading of the traces, and none has been confirmed by a fix.

| Seeds | What the oracle says | A first reading |
|---|---|---|
| 775972 | An acknowledged write is in no version on the disk | Both disks that had it were rolled back in turn. Its copy is unreadable there, but no loss is reported |
| 728352 | A node follows a peer that lacks its writes | The peer had promoted a copy that has them, so the oracle may be wrong |
| 326536, 585703; `--holds` 64705 | A failed disk gives an error, though the peer is in reach | The first two remember only 8 generations, and had just resolved a divergence |
| 163188, 539701, 613780 | A connection is closed for no reason | In the first two, the peer had just been given a disk |
| 282675, 741333 | A copy's map lacks one of its own blocks | The first follows a restored backup |
| 524958 | A copy is made for no reason | The winner missed the end of a `resolve` |
| 745364 | A loss is reported without cause | Not read |
| 639853 | 24 blocks are sent for 23 | Not read |
| `--holds` 50079, 80826, 91068 | A hold outlasts its grace period | The first is on a node that has just woken from a pause |

Seed 117490 fails again since 27bc151. A `release` reaches the peer before it is durable here, so a power loss can bring the copy back as lost, with a false alarm. Sending it only once durable put
a second `level` in the audit log, and was taken back.

## Not covered

- What [PROMISES.md](../testing/drill/PROMISES.md#not-checked-here) lists. Above all, a *diverged* node whose disk dies does not serve its clients, even with the link up.
- Thin in a whole run: 29 (8 observations), 15 (about 30), and power losses just before a switch (about 3). 28 cannot be reached.
- No bugs were planted in the new core to see that the drill catches them.
