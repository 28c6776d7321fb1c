# Five rules for the edges

## The problem

The middle of [fetch-then-switch](fetch-then-switch.md) held: none of 37 later fixes to the core changed fetching, the switch or the rule against holes.
The edges did not. At 2b84136, 17 simulator stories failed, two of them by losing an acknowledged write, and eight faults gave wrong answers with real processes.
For example, a node whose disk had failed acknowledged 800 writes through its peer, restarted, and served all 800 as old data.

Those edges ran on flags, such as "was a guest" or "has restarted". A flag goes with its disk or its process, and cannot be checked against anything.
In a trial, one stale read that was mended with a flag gave 12 new failures in 4,000 schedules. Mended with a stamp that the history checks, it gave none.

## The rules

| | Rule | Where |
|---|---|---|
| 1 | What a node knows outlasts its data disk. A numbered *memo* holds its stamp, its copies, its losses and its hold | `versions/memo.rs`, `versions/losses.rs` |
| 2 | The hold begins when a writable connection opens, as a cache does. `NAME.ro` always opens | `hold.rs`, `node/openings.rs`, `session/holding.rs` |
| 3 | There is one kind of copy for writes in flight. It raises no alarm, and stays until `release` | `versions/leaving.rs` |
| 4 | No connection sees an acknowledged write go away. One that has read ahead of the volume is closed | `requests/reads.rs` |
| 5 | Room goes to sales first, and nothing is dropped without proof from the history | `versions/room.rs` |

| | 2b84136 | Now |
|---|---|---|
| Lines of `crates/mirror`, with its tests | 13,798 | 15,422 |
| Flags in `Standing` | 17 | 11, and two enums |
| The oracle's excuses, numbered and other | 20 and 2 | 17 and 3 |
| Avoidable limits in the guarantees | 6 | 10 |
| Of the 37 real-process tests for the eight faults, those that fail | 35 | 0 |

The core grew. Rules 3 and 4 removed code, but the memo, the losses, the openings and the reserve are new mechanisms, and cost more than the flags did.

## Options that were rejected

The figures in the first four rows are from throwaway trials in the simulator, made before this work.

| Option | Figure | Why not |
|---|---|---|
| Mend each case with a flag | 12 new failures in 4,000 schedules, against none with a stamp | Fixes breed |
| Keep a warning for each copy after a power cut | 183 of 200 power cuts warned; none do under rule 3. With rule 4, 264 lines went | People learn to release without looking. The price is that a rollback of the last moment raises no warning |
| Close every connection that was served through the peer | It closed eight times as many | Each close is an outage for a file system |
| Leave each copy on the node that made it | It saves 674 lines, and the simulator failed as often | Data that cannot be replaced would stay on one disk |
| Make every write wait for the memo | Not built | It adds a sync on a second disk to each write. So the memo lags by up to a second |
| Keep an old disk's last mirrored writes in a copy at every resync | Not built | It would close `restores-12632`, but make a copy after nearly every restore |

## Wrong guesses

- **Numbering the memo by counting.** An old disk then outranked the memo of a machine that was set up after it. The number is now the clock's, or one more than the last.
- **Letting each write as a guest replace the stamp.** Only the first of a generation stands for all that came before.
- **Ending a loss when its writes come back, and no longer watching them.** They could then be lost a second time in silence.
- **Fencing a holder when its disk has writes that were written off.** That fenced holders without cause. The memo now says that the disk was given up, which is a flag after all.
- **Taking all of the peer's tip as seen by a connection.** That closed connections over writes that nobody had been told of. Taking less then missed two cases: writes that the leader made after its hello, and a switch that never became durable.
- **Adding up what a connection may have seen, over all meetings.** A short history then forgot the oldest of it, and 75 of a million schedules closed a connection without need.
- **Dropping the watch on whatever a listed copy has.** It ended false losses where the history is short, and made others after a `release`. The release now writes off the copy's own tip.
- **Expecting the failures to end.** Five large runs each found a few grave ones, nearly all new. The table is in [the promise check](promise-check.md#the-simulator-under-the-five-rules).

Losses and "who has read ahead" have each had more than two fixes, so each probably lacks a simpler rule. For reading ahead, the next thing to try is that each of the peer's answers names the version that it was read from.
Nearly every grave failure that is left needs a disk to be restored or replaced, often so soon after a write that no memory of its acknowledgement survives.
The product treats such a write as having been in flight, while the oracle knows better, and the line between the two is drawn by hand in both.

## What would make the core smaller again

None of these has been tried. The memo (405 lines), the losses (190), the hold with its openings (329) and the reserve (126) are two thirds of the growth.

- **Treat the memo's disk as part of the store,** so that a commit is durable only once both have it. The stamp could then never lag. That would remove the former and unsure stamps, and the corners of a rollback within a second.
  It costs a sync on a second disk for each commit, which has to be measured before it is rejected.
- **Make a loss a pure function of the two memos and the history,** with one set of writes that were given up, which both nodes merge and which never shrinks. That would replace the watch on the peer's stamp, its trimming, and the matching of IDs.
  It needs a history that never forgets what a memo names, which should also end the false losses.
- **Mirror a copy of writes in flight like any other.** It could still raise no alarm, and one kind of copy would go, with the oracle's excuses for it.

## Limits that have not been shown to be necessary

A limit or an excuse is right only where no two-node system could do better. That holds for a whole machine that goes before its peer has heard of its writes.
It does **not** hold for the memo's second, for a sale that is kept in a copy on one disk only, or for a second loss after an `accept` without the link.
The oracle excuses all three, so its count of grave failures is too low by whatever those excuses hide. They are open bugs, like the other limits that were added to the guarantees.

## Not measured

What the memo costs at the 99th percentile, and in the stall at a cut, has not been timed. A generation's first write on one disk waits for it, for at most 10 ms.
