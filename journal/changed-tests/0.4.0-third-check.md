# The changed tests from fea04806 to b3401074

Each change to an existing test, oracle or planted bug was checked by somebody who did not write it. The verdicts are model-labelled, and rest on reading unless a run is named.

## Looser

The first three have since been mended as the table says. U604's allowance now needs an earlier promotion. The last three have [been mended since](0.4.0-answers.md), in part.

| Change | What it lets pass | Mend |
|---|---|---|
| [`a_prune_that_is_killed_at_any_request`](0.4.0-head-office.md) | The prune that finishes the work may write a wrong layer. Layers are now only counted, and nothing is restored after that prune | Call `assert_whole` after it too |
| [The judge's `Abort`](0.4.0-service.md) | Units under a mount may be killed after 30 s without a disk and a link, and a daemon's pause counts. The rule allows neither | Demand `no_mount`, and count from `resumed_at` and `started_at` too |
| The judge's `Yield` | A seller without systemd may move with `--takeover never` | Demand a takeover in the plan |
| [U604's snapshot](0.4.0-two-false-alarms.md) | The old oracle was wrong. But the new allowance needs no promotion, and takes the volume of whichever node lists the snapshot first, even one that is behind | Allow it only across a promotion |
| [The mark `may_hold_sales`](0.4.0-audit.md) | No test has a copy without it any more, so marking every copy would pass. That errs on the safe side | A copy from a cut with both nodes up must lack it, and go with `--in-flight` |
| [`a_power_loss_within_a_save_of_the_memo`](0.4.0-disks.md) | It waits for a lull. Its old case is now a false alarm, which is the price of [Q3](../bugs/Q3-a-stamp-that-may-be-behind.md) and a right one | Keep the old steps as a second test, which demands that alarm |
| [`a_volume_is_emptied_only_if_the_other_then_fits`](0.4.0-full-log.md) | A needless refusal of 0.5 MiB more, and a late answer at the last step. The cause of its failure was only inferred. It must still fit | Print the log's size when it fails |

## As strict, or stricter

| Change | Verdict |
|---|---|
| [The oracle's half-filled node](0.4.0-room.md) | Wider, as Q11's fix needs. It waives only writes that a copy on the peer's disk owes, and each disk is still searched for them |
| The oracle's excuse 6, and marked copies | Stricter |
| Q200's record of saves | Sound. A new file is held to what it has durably, and to each later save |
| The judge's two sellers; the simulator's runner | Stricter for sales, and the same for writes. The simulated daemon never takes a read for a sale, so no schedule has that limit |
| `last_sale.rs`, and the other tests of `trailing_memo` | They demand all that the exact memo had to do |
| The tests and planted bugs of `retire` | They covered nothing else, but for a node's third log in the archive |
| The salvage's exit status; the replica's name | The images are checked as before, and other tests demand exit 0 of a whole salvage |
| `of_two_programs_that_were_open_before` | Outdated by Q6, whose tests have the stale cache |
| `root_cannot_take_entries_back`; the waits for both logs | Stricter, and as strict |
| `a_fleet_set_that_fails` | It still fails after the file was changed. It no longer has a second node that succeeds |
| The audit log's full disk | Only the set-up has changed |
| The backups' arrival times and faults; the TCP table; the planted bugs of the service | As strict |
| The golden samples | Only fields and messages that were never released are gone. No sample keeps the old hello |
| `two_busy_writers_that_part` | Stricter: every seed is read |
| Not recorded: `overtaken-without-need` has lost its `known` line; the TLS client's cipher; the first URI of a snapshot's name; the list of lockers | Stricter |
| [The store's tests in format 8](0.4.0-store-in-format-8.md) (43689d23) | As strict. Each keeps its demand once the twin is ruined too |

## From b3401074 to 334c9366

None of these can hide a lost write or a wrong answer. The three seeds were traced with the new oracle only, so their old failures were not seen again.

| Change | Verdict |
|---|---|
| [A half-filled node after a promotion](0.4.0-two-false-alarms.md) | The old oracle was wrong. In both seeds the promotion puts the writes into a copy, and the node then follows, as Q11 allows. Only writes that a copy on the peer owes are waived. But the allowance holds for the rest of a run after any promotion, forced or not. It could end once the pair is level |
| [A write that a memo holds up](0.4.0-two-false-alarms.md) | **Looser**, and the old oracle was not plainly wrong. The seed needs `--with trims,early-writes --restores`. Two writes wait for a hung memo, and are refused over a discard that was made five seconds before them. That is needless, though a paused node has the same allowance. Any discard counts, not only one of holes. After a restore it may be the node's own, and on an exclusive volume it may be in any block. Only an error is excused. A story with a `known` line would keep the case in sight |
| [`the_archive_remembers_an_open_case_that_no_log_has`](0.4.0-audit2.md) | Outdated by Q242, and now stricter: it proves that no log has the entry |
| [The unlogged table](0.4.0-recover3.md) | The old test demanded the rule that lost sales. The list is still exact, but it no longer has a change that must go through |
| `what_829a8b69_has_sent_and_pruned_is_checked_restored_and_pruned` (not recorded) | Stricter about the ledger. But a further prune now comes before the check that backup 2's data is gone, so the earlier prune may leave it. Move the new steps behind that check |
| The four mends above | As proposed. The judge still allows an `Abort` after 30 s where Q251 now waits longer, so only that bug's own test demands the wait |
| U601's story; `root_prunes_as_the_user_who_sends` | Stricter: one has lost its `known` line, and the other has more steps |
| `Fleet::enlist`; the golden pulse | The same steps, and the same bytes |

The order of the steps in `what_829a8b69_has_sent_and_pruned` has since been mended.
