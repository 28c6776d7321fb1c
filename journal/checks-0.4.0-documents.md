# The last check of 0.4.0's documents

A checker who wrote none of the code read the whole manual beside that of 829a8b69, the program's help and its code, and tried a few cases on a real pair (model-labelled).
The numbers are those of [the promises](../testing/promises.md).

## The contradictions

The documents of 829a8b69 contradicted each other, or the requirements, in 34 places. The requirements outrank the manual. Of two pages the stronger stands, unless it cannot be kept.
*Open* says that the promise stands, and the product does not yet keep it.

| | Subject | What stands | Where |
|---|---|---|---|
| 1 | Old data after a restore | B23. A memo with its times is found out (Q3), and the trailing memo has gone (Q17). A whole server's rollback is a limit | [Guarantees](../docs/guarantees.md#limits-that-no-two-nodes-can-avoid) |
| 2 | Old data after a stop or a cut | B1 and B17: a node that is alone sells on, returns its own latest write, and says that it may be behind | Guarantees, promises 2 and 6, and the limits |
| 3 | Unreported losses | Each loss is reported, but for a whole server's rollback. Open for `MEMO_LATE` (K15) and a restored memo (K16) | Guarantees, promise 7; [known issues](../docs/known-issues.md) |
| 4 | Any loss | B16 asks for lone writes, so one can go with its only disk. That is reported | Guarantees, the first limit |
| 5 | A known way to lose writes | `e4defrag` is fixed (Q1). X53 stands, and says that it does not hold today | X53; known issues |
| 6 | Data that cannot be replaced | B1 comes first: a full disk gives up bases and snapshots before a sale fails, but only if that makes the room (Q7). Open for audit entries that wait (K33) | Guarantees; [sizing](../docs/sizing.md#when-the-disk-fills) |
| 7 | "Automatically" | B18, but a switch under a mount would ruin it, so that waits. 640 copies and a backup from beyond the history are limits. Open for other restores (K40) | Guarantees; [limits](../testing/limits.md) |
| 8 | Starved writes | B12. Open | Known issues; [the storm](../docs/storm.md#results) |
| 9 | Splits without a cut | G60. Open for long stalls of one machine (Q91) | Known issues |
| 10 | A stopped peer | G60's 0.7 s: beside a peer that had SIGSTOP, a write took 0.69 s. The 1 s is for a peer that is slow but not silent | [Guarantees](../docs/guarantees.md#the-only-writer); reference |
| 11 | A distant link | G65. Open behind a relay, or just after a new route (K25) | [Lesser bugs](../testing/limits.md#lesser-open-bugs) |
| 12 | Bytes sent again | 48 MiB, which is six packs of 8. O75's 64 follows from it, and is what the test demands | [Head office](../docs/head-office.md#at-the-depot) |
| 13 | `release` without the link | G17, since a full disk could otherwise not sell again in a cut. X13 now points there | X13; [runbook](../docs/runbook.md#6-release-the-copy) |
| 14 | A release is final | G17. The other sentence was from the first design. Only a restore that G17 excepts brings a copy back | [Audit log](../docs/audit-log.md#entries) |
| 15 | A full disk and copies | G50. Only earlier releases log those events | Audit log |
| 16 | Which versions become copies | G3, for all that clients wrote. An import's pass over a disk in use is not kept, and a `part_of` ends only once a whole copy has it all | G3, O35; [guide](../docs/guide.md#importing-an-image-or-a-drbd-volume) |
| 17 | Which exports can be written | `NAME` and `NAME+TICKET` | [Reference](../docs/reference.md#exports) |
| 18 | `NAME.ro` always opens | Both. On an empty node it opened, and its read waited | G25; reference |
| 19 | What is ERR | Requests that fail or go unanswered. Slow ones, and writes that a copy keeps, are WARN, since X48 fixes each severity | O16; [monitoring](../docs/monitoring.md#health) |
| 20 | Each release mirrors with the last | From 0.3.0 on. What 0.2.0 did cannot be changed | X11; [guide](../docs/guide.md#upgrading) |
| 21 | Going back to 0.3.0 | It takes a clean stop. The new options wait until both nodes are upgraded | Guide; changelog |
| 22 | The time of a takeover | V2, for a dead machine. The 90 s are for a daemon that has announced its stop, or whose machine still answers | [Service](../docs/service.md#who-serves) |
| 23 | Handing over | At once if the standby is level. V4 forbids it before that | X30; service |
| 24 | Of two sellers | The one that has sold less stops (Q70). Open for tills that are not seen, and a node that was down | V1; known issues |
| 25 | Both nodes' backups in a cut | Only one node's go on without restriction. Each that has sold can give a new file, and sends its side to head office | O32; [backups](../docs/backups.md#which-node) |
| 26 | The time of `--since` | O72. Open for a base that was piped, copied or rewritten, which Q262's fix must read | Known issues |
| 27 | Snapshots' names | Any name is taken, but backups release those of `offsite.` and six digits | Head office; changelog |
| 28 | The audit log is complete | O24, O26 and X44. Open for cuts, for who changed a stopped node's setting, and for entries that the peer has not heard of (K55) | [Audit log](../docs/audit-log.md#what-is-in-it); lesser bugs; known issues |
| 29 | It starts after any power loss | O30. Open for an unreadable end of the log without a current memo (N310). A disk with no room at all is a limit | Lesser bugs; G49 |
| 30 | `fleet status` waits 1.5 s | X41. Open: in the storm, the office's own crowded machine took longer | The storm |
| 31 | A failed disk with the link up | G39. Open in a divergence, and for the source of a resync (K36) | Known issues; [runbook](../docs/runbook.md#failed) |
| 32 | Virtual machines | V9. The service runs one, and `make test-installed` fails it over. Only libvirt is untested | [Service](../docs/service.md#a-virtual-machine) |
| 33 | The memo | It is never deleted or restored. Three procedures move it, and keep it | Runbook, its first rules |
| 34 | Generations | One begins at its first write, as the requirements ask. A flap without writes needs none | [Architecture](../docs/architecture.md#versions-and-histories) |

## The false statements of 829a8b69

| It said | Now |
|---|---|
| No known bug loses data | The README lists those that do |
| All limits but the last group have two runs that look alike | Only those below are listed so |
| A sale that a rollback sets aside makes a report less exact | It is among the limits that can cost a write |
| The base has every write that both sides have | Those that the histories show. After an import there is no base |
| No client was told of writes in flight | The runbook says in the same place that a rollback can put a sale there |
| The known issues are the full list | They and the lesser bugs are |
| `status` of a diverged node with a failed disk | Its [advice](bugs/the-advice-for-a-failed-diverged-node.md) is mended. Its count of blocks on one disk was not tried again |

The storm's builds, and what their hosts withheld, are now only in [its records](storm-runs). The table of a restored memo's gaps is in [K16](bugs/K16-restores-that-no-time-shows.md#the-gaps).

## Promises that had got weaker

Of the 210 numbered promises, six differed from 829a8b69's. G37, G70 and O76 were stronger. O32 and V1 had changed with Q260 and Q70, as was decided. X53 admitted its open bugs.
G60 had gained "over any minute" for a while, and had lost it again.

- **G43** excepted three gaps, and one of those had grown by a clock that was set back. That case was old, and only newly written down. G43 now has no exception, and the gaps are open bugs.
  The advice that to set the clock before a restore closes them was false for that case, and has gone.
- **The guarantees** had lost that a hiccup of 0.5 s or a loss of 1% splits nothing, that mirroring is back *within* 10 s, that either disk of a diverged pair may die, and that a node which catches up reads through its peer. Those are back.
- **The other pages** had lost the memory that `recover` needs, the bytes that a backup sends again, and that an import keeps no copy of a pass over a disk in use. Those are back too.

## The limits

A limit stays only if its two runs look alike to any design with two nodes, bounded room and no outside witness.

| Limit | One run | The other |
|---|---|---|
| A lone write goes with its server | That server had sold in the cut | It had not. Nothing crossed the link in either |
| An old volume in a cut | The peer is dead, and B1 demands the sale | It sells on behind the cut |
| A whole server is rolled back | It loses power at some moment | It sells on, and all its disks go back to that moment |
| An unreadable block | The error passes tomorrow | It never does, and to wait would keep all later sales on that disk |
| A torn sector without a memo | The write was never answered | It was, and its sector went bad |
| A record beside its twin | The device has put them far apart | Side by side, and it answers each call alike. [U52](bugs/U52-one-stretch-over-two-files.md) |
| The size of a loss | The writer lost power | It sold more, and was rolled back. [R1](bugs/R01-a-loss-is-understated.md) |
| A possible loss | An old memo names a write that is in the volume | It names one of a life that was rolled back. [R9](bugs/R09-reused-write-numbers.md) |
| 640 copies in flight | Nobody was told of them | They were acknowledged before a rollback. [K26](bugs/K26-flaps-make-one-writer-diverge.md) |
| A backup from beyond the history | The peer has all its writes | It lacks one. [K28](bugs/K28-needless-alarms-after-restores.md) |

These were listed with them, and are bugs, since the design could record more, or refuse:

| Bug | What would tell the runs apart, or make that needless |
|---|---|
| Sales under `MEMO_LATE`, and a rollback (K15) | A second memo on another device |
| A restored memo (K16, Q3, Q341), and a `chmod` that passes for one (K30) | A third sync, or a new inode for each save |
| A paused virtual machine, with the link up | A round trip before each read |
| A twin with no room elsewhere (U52) | Room that `init` reserves |
| No start at an unreadable end of the log (N310) | Starting as an old disk, and fetching |
| A late write that fails without need (N201), and the fifth sign of life (N139) | The leader saying which blocks others have written |
| A proxy's late write on a shared volume (K23) | Tickets on shared volumes |
| A full disk that gets no room from a trim (T62) | Room that is kept for catching up |

## Not checked

No guest ran, so the page on the service was held only against the code. No figure was measured again.
