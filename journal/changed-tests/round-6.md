# An independent check of the tests that changed since 74529b7

A fault test may only be replaced by one as strict. A reviewer who wrote none of these changes read each, up to 218fb709, and compared the body of every test with its old one. The verdicts are model-labelled. A row that names no run rests on reading.

## What was unsound

| What | Evidence | Outcome |
|---|---|---|
| 8bfda5a6 dropped an expected failure that nothing had fixed | A sound link of 500 kB/s was still left, with the seeds 33, 121, 141 and 262 of 300 | The test is back, under [H3](../bugs/H03-a-slow-peer-holds-sales.md) |
| [N184](../bugs/N184-a-start-beside-a-peer-that-hears-the-old-link.md) passed for harmless | A node that was behind read old data beside a running peer, with 4 of 4 seeds | Fixed, and tested in the simulator only |
| be38ec1f narrowed the test of a torn save to an idle node, for the [leased stamp](../leased-stamp.md) | With real daemons and a faked reboot, a busy node then served nothing, and both reported a loss that was none | Both were reverted |

## Commits marked "changed test"

| Commits | Verdict |
|---|---|
| eea27e86, two full disks | Sound. The failing sale and its seed stay, as an expected failure |
| 4903fc76, tagged lies | As strict |
| 5fbf1644, e4a6658e, fbebcd64, one program holds | Sound: the old setups are what W2 forbids. None of them evicts two clients with one command any more |
| 47feb00b, exports | Sound: the old tests demanded the bug W4 |
| 6234d85b, the oracle's caches | Stricter |
| 1d9400d4, 66edf235, a narrow link's rate | Sound. The slower link hides nothing: at 152, 195 and 293 kB/s the node left it in 60 of 60 runs each |
| ccf5c4d3, steps | Sound. It gives the tests their old reach back |
| 43ed6709, a failed write does not land | Sound. In the old form's divergence that write could be read, and was its side's only one |
| a8c742a4, more blocks | Sound. With six seeds, the old form failed four times in its setup, and passed twice |
| 00ce8400, a73551f1, possible losses | Sound for W3. In `a_new_machine_is_a_possible_loss_until_it_is_accepted` a loss has become a possible one, which is critical too but stops no backup |
| 4f49c3d4, the mount by hand | As strict for the service. The runbook's `umount && nbd-client -d` has no test now |
| 72368fec, the service's judge | Sound, though it now takes the node's word that neither wrote |
| fc5efb39, one login | The same faults and checks, in two scenarios |
| 0dc0b10c, a call beside an old link | Sound. A daemon does get that call, on another connection |
| 1d5394a0, 062474fb, 039d7376, a hung disk | Sound: the early error was the bug S1, and the new bounds hold from both sides. The drill and the random schedules set 6 and 7 s, so they never meet the default |
| a0e9dca5, no early error | Stricter |
| c0875497, late reports of a read error | Looser, with reason. It excuses only a notice, for a block that did have an error |
| c5c3cc56, 479b019a, which seller stops | Sound. They change which of two may give way, and no check of the data |
| bb965d5f, the drill's trims | Sound for W11. Only the count changes, and only where the block may have been a hole |

225d0332, e3550fec and e0333d61 follow from the arguments below.

## Changes inside other commits

- W2 gave a third of the exclusive `--holds` seeds rival programs, where it could have added seeds. The first 2,000 seeds pass with the old workload too.
- W3 made the oracle stricter. N163 changed only words.
- d1ec55a1 reversed two unit tests that demanded the bug W9. 1086e690 took `NO_HOLE` from a request that also has `FAST_ZERO`, and `holes.rs` checks that refusal. 065b8dea rebuilt a setup that never reached its moment. Each is right, and should have been marked.
- e253450f cut a new test of sets from 1,500 steps to 800, and did not say so. It passes with 1,500 too.
- 1523789d left an idle node's limit of 32 MiB alone, and made the tests' build smaller. The daemon itself did not shrink. Dependencies lose their debug assertions.

## Tests whose names have gone

| Was | Is |
|---|---|
| Five of the store's, with `snapshot` | The same, with `dump` |
| `the_golden_messages_of_protocol_16` | `the_golden_messages_of_protocol_17` |
| `a_memo_of_format_4_is_still_read` | `the_copies_and_notes_of_formats_3_to_5`, on the same bytes |
| `a_promote_during_a_paused_resync_leaves` | `a_promote_during_a_paused_resync_keeps` |
| `only_a_client_that_asked_to_disconnect` | `a_client_whose_input_ends` |
| `a_node_whose_disk_hangs_while_it_is_separated`, `a_disk_that_hangs_with_no_peer_in_reach` | The same, with the limit in their names |
| `a_planned_move_does_not_detach` | `a_mount_that_is_in_use_stays` |
| `a_closed_file_reaches_the_volume_before_the_client` | `a_closed_file_reaches_the_volume_before_a_busy_mount` |

Every other test and story is still there, and none is ignored.

## The arguments

| | Verdict |
|---|---|
| [R9](../bugs/R09-reused-write-numbers.md) | No bounded record tells the two runs apart. But silence in both is a choice. Its reason was that an alarm stops a sound node, and a possible loss no longer does, so both are now reported as one |
| [N164](../bugs/N164-a-needless-partial-copy.md) | No bug. A test shows a sale that only the partial copy keeps |
| [N211](../bugs/N211-a-true-divergence-was-called-false.md) | No bug. A read before the last restore did return the write that the backup lacks. Only the check for needless divergences is loosened |
| [W3](../possible-losses.md) | The two runs hold. A directory that is copied back, after its node left idle, still passes for a moved one. That is a choice too, and the guarantees state it |
| [W8](../bugs/W08-a-cold-backup-passes-for-a-restore.md) | Sound. The two runs are now told apart, and each has a test |
| W1, [W7](../bugs/W07-two-false-losses.md) | They are fixed, apart from N211. Two stated edges have no argument of two runs: N57's 16 generations, which [now has one](../bugs/N57-a-false-loss-of-a-write-that-was-heard-of.md#what-is-left-two-runs), and a crash that takes back [N188](../bugs/N188-a-loss-outlasts-the-disks-return.md)'s last note (since fixed) |

## The known issues

By their descriptions and tests, none that is left loses a write or reads wrong data. H3's needless separation has the effects of a cut, so a node may serve old data then, and says that it may be behind. N74 names seeds that nobody has traced.
