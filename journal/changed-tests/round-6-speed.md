# An independent check of the tests that changed since 218fb709

A fault test may only be replaced by one as strict. A reviewer who wrote none of these changes read each, up to cb4994fd. The verdicts are model-labelled. A row that names no run rests on reading. The runs were in the simulator, at 3668fb5e.

## What is weaker

| What | Evidence | Outcome |
|---|---|---|
| The [leased stamp](../leased-stamp.md). After a power loss in a burst, a memo that was written late or is touched stops lone sales. 0.1.0 served | The old test passed only because its faked reboot kept the word. The two runs leave the same files only because of the lease | The cost stays, and is now listed as avoidable. 08e62c0e narrows that test to a lull, so it is **not as strict** |
| [Carried commits](../carried-commits.md). A seller crashes within 20 ms of a sale, and its peer's whole machine goes back to just before it | c7f46926 is **looser**: that sale may end in a copy of writes in flight. The plan accepted this for a power loss, and a kill now does it too. If the seller's data disk goes as well, nothing was reported, which the plan did not accept | e2e178ba reports that case as a possible loss |
| The [only writer](../impatience.md) leaves some sound pairs | Five tests in `patience.rs` that forbid a split fail under the default, and have no twin: links of 5 and 6 ms, and disks of 20 and 60 ms, are among them. The simulator's delays are now and then tenfold, which may be the cause | Now a known issue |
| 7e27a42f gives about 30 real incidents no twin | None of the three in `impatience.rs` has a crash, an abandoned write or a rollback. All other incidents give a slow peer 10 s, so they do not have the default either | The second path has a twin now, which does not count splits. The rest rely on the simulator and the drill |

## Commits marked "changed test"

| Commits | Verdict |
|---|---|
| 96deab50, 908d3815, the drill's trims | Sound for W11. Only a trim that may have found a hole is excused, and a test has both cases |
| e89ead7f, a second connection | Sound. It demanded the old delay, and now has both halves of the new rule |
| 59ff79c6, an old memo | Stricter |
| 6e4b3cdf, copied data | Sound. The report is demanded, not only allowed. A move now costs an `accept` |
| 44c4c1db, a format that was undone | Sound. It takes the node's word that the volume is shared, which another check judges |
| eee0049b, two more messages | Sound. The immediate kill keeps its seed, and may now give either kind of loss |
| 41a82fef, 01d349a6, e6c00e3d, 756b1e74 | As strict. Each mends a setup |
| 93fff0c3, a second promote | Stricter |
| 146a12e4, both disks hang | As strict. 50 tests were run with the old setup. All pass if nothing is carried. With carrying nine fail, in their own expectations of a lost write, and none in the oracle |
| 9fdc1ce6, rollbacks | Sound. The old assertions run with nothing carried, and `carried.rs` has twins, in the simulator |
| 167b0159, a failed save | Sound. Each save that was reported must still last |
| 5a587f32, seed 14 | Allowed. The seed stays, as an expected failure under [H3](../bugs/H03-a-slow-peer-holds-sales.md) |
| 5ad41129, a kill's pages | Looser, with reason. Only a backup's pages that were in flight are excused |
| fdd084b7, the simulator's twins | The old tests are unchanged. The 126 long twins that it skipped all pass, and `make sim` now runs most. Four of `patience.rs` had not ended under the default when the run was stopped |
| a53b3c80, the drill's separations | Looser, with reason. One separation excuses every later sale of that node, and they are more frequent now |
| c7127d98, the drill's mended rollback | Sound. It then demands every sale |
| b0a5f5dc, b4620baf, mended disks | Stricter |
| 4575dcd5, cb4994fd, last sales | **Looser**, for the second row above. The first also excused a peer that was never replaced, which the second mends. The excuse has no bound of 20 ms |

## Changes inside other commits

- f1f01a2d reversed three checks, by which an `accept` or a fence let backups go on. That is safer, and should have been marked. A survivor now gives no backup until `accept --backups`.
- 1ac3141b lets a disk that went back be served, and then audits its volume, which is as strict. One damaged block skipped the whole audit, until b4620baf. Two seeds in five now carry little or nothing.
- 9b042f6f makes the simulator's link kinder to an impatient node, by letting urgent messages pass the queue. The oracle judges the state of the moment, while a daemon prints the settled one. 55b579d6 added a test of that.
- a7e13f30 took a trim out of a recent test, and did not say so. The old form passes too. 92230fd6 and 5f38725c also changed the setups of recent tests.
- 2ff01937 deleted a timed test of the store. cd11f37f rewrote two unit tests for its new threads. 2c245406 made an expected failure pass, unchanged.

No story was changed or deleted, and no test is ignored.

## The guarantees

Apart from the table above, `status` may wait for a whole link timeout where it was half, and the only writer puts more sales on one disk. Both are stated. G58 leaves out that each restart adds 1% to the day's budget.

## The arguments

| | Verdict |
|---|---|
| [One writer](../one-writer.md) | Both pairs of runs hold |
| [Possible losses](../possible-losses.md), [R9](../bugs/R09-reused-write-numbers.md) | They hold, and the answer is true of both runs. b61ad542 deleted R9's record of its own changed tests |
| [Backups](../backups.md) | They hold |
| [The leased stamp](../leased-stamp.md) | They hold only for this design. One more sync tells them apart |
| [N57](../bugs/N57-a-false-loss-of-a-write-that-was-heard-of.md) | They hold only for today's meeting, and the file itself names a message that avoids them. A possible loss would be true of both. So this false loss is a choice, though it is listed as unavoidable |

[N231](../bugs/N231-flaps-outrun-the-history.md) is another false loss, and is open. It needs a thousand flaps in one resync, and the only writer may now try once in 1.4 s.
