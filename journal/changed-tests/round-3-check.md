# An independent check of the tests that changed with the five rules

This check was made against the differences from 2b84136 to 0d85979, and not only against the four lists. The question for each change was whether it could hide a
lost write, a wrong read, an unreported loss or a false claim to be mirrored that a node could have known of. The product was not changed.
The oracle, the driver and the tests named below were read. The other tests' differences and the database drill's were not.

## The oracle

| What | Verdict | What was done |
|---|---|---|
| `unprovable` | Too wide. It lasted for the whole run, and covered writes that a memo had | It leaves out what either memo has, never excuses an unreported loss, and ends once both volumes have the write |
| `gave_way` | Too wide in the same ways | The same. Only a copy of writes in flight that was made after a write lets it be on one node |
| What counts as the last moment | Too wide. Only later writes confirmed a write, so an idle pair's last sale stayed in doubt for ever | A write is also confirmed once the pair has been level and calm for 1.5 to 3 s |
| Releasing a copy of writes in flight | Too wide. It excused every such write, even later ones | Only those begun before that copy was first listed |
| `given_up` | Rule 1 needs it, but the whole volume went into `gave_way` for good | It no longer does |
| `accept` and `written_off` | Too wide. Any `accept` on a separated node, even a refused one, wiped what both memos must know | What the node's volume has is not written off. The peer's memo is touched only if the node has a loss, or an old, empty or failed disk |
| A hung memo | Too wide. A restart forgot every fence and stamp, although the disk has the note | They are forgotten only if the disk has had a fault, or is replaced before the memo is saved |
| The pin in an automatic merge | The mistake was real, but the cure dropped every pin | A read still pins the node's own writes |
| `begins_cache` | A gap. A client that was let in without the hold had no cache, so its writes were not checked | Such a write now fails the run |
| `is_noted` | As strict. Before, such a client had no cache at all until it wrote | |
| `as_of` | Rule 1 needs it, and the losses to report are kept | |
| The ending of a loss | Sound, now that the audit which follows it has no exceptions | |
| `is_reported_lost`; the waiver in an ordered merge; `told_old`; a guest's late reply | Accepted. The first is wider than its cause; see below | |
| `lesser!` | It only grades. Every such failure still fails its test | |

With these narrowings, 25,000 `--restores`, 7,500 `--swarm`, 4,000 `--holds`, 4,000 ordinary and 600 `--switches` schedules were run once each from seed 0, and `search --faults 1`.
None failed because of a narrowing. Three failures at 0d85979 come without them too:

- **`--restores` seed 12632 loses an acknowledged write, and reports nothing.** A rollback hides a sale from one node, and a merge then puts it into the other's copy of writes in flight.
  That node is restored to just before the merge, and follows its peer without making that copy again. It shrinks to 20 steps.
- `a_release_is_in_the_outbox_exactly_if_it_took_effect` reports a loss although no disk was replaced.
- `--swarm` seed 3188 calls a node outdated after promotions alone. That is lesser.

## The tests

| What | Verdict |
|---|---|
| The two rollbacks that now take the memo along | Rule 3 needs the new outcome, but the old story was no longer played. `so_does_a_rollback_of_the_data_alone` plays it again |
| `a_hung_qemu` | As strict about the data. QEMU's own attempt is seen at the first stage only |
| `crash_in_mid_write` | A real mistake of the test. It still demands a copy for each crash |
| bd4a6de | Only words, and the new ones are more exact |
| a26a288 | It adds writes in flight. Its two new waits remove races from new tests: a client no longer opens before its node has missed a dead peer, and Ctrl-C must be logged before the test goes on |
| a617217 | It changes a new test's load and resync limit, from a fetch of 100 s to one of 16 s. It demands the same, and still fails if the `resolve` did not wait |
| `f3` | Too wide: one node's copy passed even if the rollback was found out. It must then be on both again |
| The six in `backups.rs` | Rule 3's stated price. `a_rollback_that_hides_an_older_sale_is_found_out` is new, and bounds it at 250 ms |
| `a_meeting_that_crawls` | Stricter: 20 of 20 runs, where one was enough. The old runs remain |
| `a_disk_that_fills_once_both_versions_are_whole` | Rule 5 needs it. The same volumes are compared |
| dafab2f | A real mistake of the check. The write is still demanded, in the copy |
| Promise 38 | As strict about acknowledged writes |
| Promise 14, and 4bc51a8 | A real mistake of the check. It ends a wait sooner, and excuses no missing write |
| Promise 35 | Rule 3 needs it. The sale is still demanded |

## Still weaker than before

- A sale of the last moment before a rollback may be on one disk only, with no warning. That is the price of rule 3, and seed 12632 shows what a second fault then costs.
- In the oracle that moment is up to 3 s of calm, or the last three writes, and longer while faults go on. The design speaks of milliseconds.
- After a forced promotion of a copy whose holes were reported, no block of the volume is owed that copy's writes, and not only those in the holes. Only the swarm's exact comparison covers the rest.
- During an automatic merge, two connections may see the peer's write come and go.
- `accept` writes off what the volume lacks as soon as it is asked for, even if it is then refused.
- Promise 35's 250 ms run on until the power has been cut, so they can take in a sale that the peer made just then.
- Promise 14 compares counts, so a lone copy that is partly fetched can stand in for as many blocks of the volume.

## A second check, of the oracle's last six corrections

This check covers the differences in `crates/sim` from 1315cbc to b30e75d. The product was not changed. Each correction mends a real mistake of the test, but five were wider than their cause.

| What | Verdict | What was done |
|---|---|---|
| A replica that is released as it becomes a copy | Too wide. Every later notice of that name, on either node, let off all that was in no volume or copy | It counts only in the turn in which the node stops listing that replica. Both memos still owe what the peer's volume has |
| A file system that the memo may forget | Too wide. A later format stood in for one that had long been noted, and the node could say `shared` for ever | The first acknowledged format counts, and the node must say `exclusive` again once it is connected and has that write |
| `outlived` | Too wide. It let off both nodes, and any older disk, for the whole run | It belongs to the disk on which the node was current, and an older backup does not have it |
| A cache that begins on a node without a disk | Too wide. The client was taken to know the peer's writes even if it then read the old disk | Its first read settles which volume it knows |
| A pinned node closes a connection | As strict. It excuses an error for a connection that has read ahead, and never a value | |
| An `accept` that finds the loss | Too wide. It covered any loss that was announced meanwhile, and writes that the peer still had | It covers neither a loss that the node goes on reporting, nor what a working peer on the link has |

An `accept` without the link still writes off all that only the peer had, even if the peer then returns with it. The second loss of those writes would not have to be reported.

The ten shrunk stories behind the corrections give the same results as before, on 64 seeds each. From seed 0, 4,000 ordinary, 5,000 `--swarm`, 4,000 `--holds` and 6,000 `--restores` schedules were run.
Three failed, and each fails in the same way at b30e75d. `--swarm` 2341 and `--holds` 459 are lesser, and `--restores` 5317 is grave. The planted bugs were not run again.

The oracle was not changed for these failures:

| Seed | Verdict |
|---|---|
| 12632 (`--restores`) | A bug of the product. The restored disk has the only instance of a sale, and an automatic resync overwrites it with no copy and no loss |
| 3034659 (`--holds`) | A bug of the product. A data disk is rolled back under a holder, and the node stops being outdated when the pair diverges. The holder is not fenced: it writes with a stale cache, and reads old data in place of its acknowledged writes, which the peer still has. The oracle objects to the write, but not to that read |
| 5317 (`--restores`) | Probably a bug of the product, judged from the trace alone. A node has fetched half of its peer's acknowledged writes when the peer is rolled back. It keeps that half as writes in flight, and reports no loss of the rest |
| 1035812 | A mistake of the oracle. The operator released the only version with the write. An automatic merge had begun, so the oracle thinks that the volume may have it, and still demands it |
| 3030895 (`--swarm`) | A mistake of the oracle. The promotion keeps the old volume as a copy, from which the write reads back. That copy bears the peer's name, so the oracle misses it. All 64 seeds pass if it is recognised |
| 1242225 | Not grave. An operator accepts a blank volume, so the nodes rightly refuse each other. The simulated operator does not expect that, and never empties a disk. If the blank one is emptied, the pair settles with the write. Emptying the other would lose it |
| 1406683 | No verdict. Neither the seed nor its story fails at b30e75d, which does not show that the cause has gone |

## A third check, of the correction for `--holds` 459

The mistake of the test was real: the holder had opened on the peer's volume, so its cache is wrong for the disk that was given up, and it must be fenced when the node serves that disk again.
The correction was too wide, because it excused any fence or lost hold on a node that was not sharing a volume, from any guest write, promotion or meeting with a holder until the pair was next connected.
It now counts only in the one turn in which a disk that an `accept` gave up comes back and is not outdated; with that, seed 459, its shrunk story and 3,000 `--holds` schedules from seed 0 pass.
