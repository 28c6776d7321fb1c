# Tests that changed with the second design: an independent review

[Fetch, then switch](../fetch-then-switch.md) and [who may write](../who-may-write.md) changed, retold or deleted many tests of 3511fa8. I wrote none of
those tests, nor the code under them. I read the diffs as well as their authors' lists, and asked whether each test is as strict as it was, apart from what the design
requires. Where one looked weaker than it need be, I put the old check back and ran it. [changed-tests/round-1](round-1.md) has the review of the first round.

**Every deleted test was about a mechanism that is gone, or has a successor. No seed was changed, and no limit but the length of the history, which the design sets.** But a wait was added to three tests, an
assertion was dropped from a fourth, and each hid a change in behaviour. Those and the others that were needlessly weak are tightened, as far as the system passes. Test names are cut short.

## What remains weaker than at 3511fa8

In none of these is an acknowledged write lost. The design does not require the first four.

| Test | What it no longer demands |
|---|---|
| `a_restarted_writer_can_read_everything` | It demanded that no copy is made. Now one is, if the link is cut again and the restarted node writes alone before its writes in flight have come back. The design says that an ordinary crash drops nothing. The window is a few milliseconds in the simulator, but lasts as long as the resync is paused. An operator must release that copy |
| `a_dry_run_foresees` | `diff` worked on a node with no room for a replica. Now it is refused there, and works only on the other node. The dry run also foresees nothing until the fetch has found the disk full, where it used to know at the verdict |
| `resolve_finds_out`, `resolve_refuses_while_either_disk_is_full` | A `resolve` that is asked before the fetch has found the disk full may be refused as interrupted. Only the next one must give the true reason |
| `an_old_disk_that_wins_leaves_a_trim`, `a_backup_from_a_resync_whose_source` | A merge with a restored backup used to work. Now it must be refused, and the operator chooses a winner |
| `a_backup_from_beyond_the_history` | Such a backup was brought level by itself. Now the pair refuses to mirror until an operator acts, but the history is 4,096 generations long instead of 32. Only the simulator tests this |
| `forty_flaps`, `flapping_does_not_grow`, drill 28, the storm's target | No test with real processes fills the history, so they check how fast it grows, or only what `status` lists. The bound itself is tested in the simulator, with a short history |
| `s23` | A target that writes while its source is frozen used to get level by itself. Now the pair has diverged, as the design says, and an operator merges |
| `a_cut_alone_leaves_no_doubt_copy` | Its story had a restart too. That now leaves a doubt copy, as the design says |
| Drill 8 and 11 | A cut target may go back to its old volume for new connections. A connection may be closed instead of seeing a block go back, and a write that was held up and overtaken may fail. The design requires all three |
| `a_nodes_page_follows` | No browser test draws a dashed edge, since only a merge has one now. A unit test checks that it is there |
| The store's golden fixture | It had every kind of record. It lacks `Clear`, which only the model test covers |

The simulator's oracle has its own list, [below](#the-simulators-oracle-schedules-and-planted-bugs).

## What the review found in the system

- **One passing read error left a hole in the peer's copy for good.** `a_block_that_its_holder_once_failed_to_read` was failing when I first ran it. Lost blocks are now asked for again once the pair is level.
- **An ordinary crash and a cut left two copies,** one of them empty. Putting back the assertion of `a_restarted_writer_can_read_everything` showed it, in 21 of its 60 cuts. The empty one is no longer kept.

## The simulator's incidents (`crates/sim/tests`)

### Tightened

| Test | What had changed | What it demands now |
|---|---|---|
| All | `Pair::read` and `write` silently connected again after a close, and repeated the request | A closed connection fails the test again. Only `f5` needed the retry, and it now asserts the close |
| `a_restarted_writer_can_read_everything` | It allowed any copies | There is none unless the node wrote alone, and then at most one, of at most four blocks |
| `resolve_finds_out`, `resolve_refuses_while_either` | The disk fills before the replica is fetched, which is right, since `resolve` itself needs no room. But a wait of a second was added | They ask at the verdict, as they did. Both nodes must know of the full disk within 20 ms, and no copy may be made |
| `a_dry_run_foresees` | It had the same wait | It waits only until both nodes know, and for 20 ms at most |
| `a_disk_that_fills_once` | This has the old set-up of those tests, but allowed a refusal or a success | The `resolve` must succeed |
| `a_rollback_that_passes_for_a_crash` and its three variants | They allowed a divergence, and their 200 later writes no longer went to the block of the sale. Neither change was listed | The pair needs no operator, and the writes go where they did. The sale must be in an ordinary copy on both nodes, which is stricter than before |
| `a_disk_that_a_meeting_showed_to_be_old` | It allowed requests never to be answered, which was not listed | They fail with the old test's error |
| `a_block_that_its_holder_once_failed_to_read` | It no longer showed that the read had failed, which was not listed | The node must report the damage |
| `a_resolve_is_in_the_outbox` | It ignored incomplete copies | Only the winner may have one. It also tries merges now |
| `s05`, `s23` | They read back one or two blocks | They compare whole volumes |
| `a_machine_without_budget` | It dropped its count of missing blocks | A read through the peer leaves that count as it was |

### Changed, and as strict as before

| Test | Change, and why |
|---|---|
| `s02`, `s11` | They wait for the switch or the verdict, since there is no adoption |
| `s03`, `only_the_first_lone_write` | Each has one more write, since a generation now begins at its first write |
| `a_node_that_restarts_while_separated` | A diverged pair now fetches, so it demands that nothing is sent before the verdict, and that the other volume does not change |
| `s10`, `s11` | They set the history to 32 generations, which it was, so that it still fills |
| `a_mirrored_write_costs_one_round_trip` | It sees the write arrive by `is_at_rest`, since `inspect` is gone |
| `a_write_that_failed_for_lack_of_room` | It cannot look inside either. It hangs the disk at each of 60 steps, and demands a refusal, or else that the write survives a power loss |
| `the_only_node_with_clients` | The node with the write in flight is first made the leader, since only that saves a write before it has crossed the link |
| `a_damaged_block_is_not_replaced` | The resync is paused, or the peer's replica would repair the block, which a new test demands |
| `a_disk_with_no_room_for_reserved_space` | The full node's writes must now succeed through its peer |
| `a_backup_from_a_resync_whose_source` | Its 40 flaps have writes, or they would begin no generation |
| `a_release_is_in_the_outbox` | A replica is not counted as a copy |
| `a_pair_comes_to_rest_when_a_copy_is_released` | The copy is on its way to a new disk, since `resolve` moves none |
| `copied_files_that_lack_only_the_last_sale`, `an_old_disk_that_wins`, `files_that_were_moved` | Copied files must first refuse a write, and are then accepted |
| `resolve_refuses_while_the_loser_has_clients` | It counts the clients straight after the decision, since the final reads now open a connection |
| `f4_a_node_that_knows_that_both_wrote` | The forged field is two bytes later in its message |
| Three new stories in `holds.rs` | Their set-ups were changed because they passed without the fixes that they were written for |

### Retold

The old stories needed a volume that goes back, has holes or is forced. Each successor demands at least as much of every acknowledged write.

| Was | Is |
|---|---|
| `an_adoption_that_only_one_node_made` | `a_resync_and_its_switch`, `m4` |
| `a_resolve_that_only_one_node_adopted`, `a_resolve_that_was_undone` | `a_winner_that_missed_the_decision`, `if_both_write_before_it_does` |
| `an_old_disk_whose_adoption_is_undone` | `a_disk_that_a_meeting_showed_to_be_old` |
| `a_target_that_nobody_used`, `a_write_on_that_image_forks` | `a_cut_in_a_resync_leaves`, `a_write_on_that_volume` |
| `a_target_that_a_client_has_used`, `a_request_for_a_missing_block_waits` | `f5`, `a_connection_that_has_read_newer_data`, `a_connection_that_asks_for_nothing_until_the_link_is_back_stays_open` |
| `reading_what_the_image_also_holds` | `a_connection_that_has_read_only_what_the_volume_also_holds_stays_open` |
| `a_missing_block_is_fetched`, `a_fetch_can_overtake` | `nobody_reads_old_data`, `a_partial_write_lands`, `a_read_through_the_peer_can_overtake` |
| `a_block_that_was_only_in_flight_comes_from_the_longer_log` | `a_write_that_only_one_disk_had` |
| `a_node_in_the_middle_of_a_merge` | `resolve_waits_until_both_versions_are_whole`, `a_merge_and_both_its_switches` |
| `after_a_resolve_both_nodes_show_the_same_total` | `both_nodes_show_how_much`, `with_whole_replicas` |
| `a_winner_that_cannot_be_made_whole`, `an_old_disk_that_lacks_a_block` | `a_target_that_was_cut_off_can_win`, `an_old_disk_that_lacks_a_block_since_trimmed_can_win`: no force is needed |
| `a_merge_that_cannot_have`, `a_forced_merge`, `a_merge_that_would_need_force` | `a_merge_after_a_crash_in_a_resync`, `a_sale_under_a_write_that_only_the_replica_had` |
| `a_merge_with_an_old_disk_keeps_a_trim` | `an_old_disk_that_wins_leaves_a_trim`: the merge is refused, and the trim is in the copy |
| `a_rollback_that_passes_for_a_crash` and its three variants | The sales must be in an ordinary copy or the volume, on both nodes, where a doubt copy on one would do |
| `a_last_sale_stays_in_the_volume` | `the_last_sales_stay_in_the_volume`: both do, and the pair is diverged |
| `a_writer_that_keeps_crashing`, `a_fork_that_gives_up_only_blocks_in_flight` | All 16 lost writes are kept, where 8 were. The second is `a_crashed_writer_that_is_cut_off_before_its_lost_write_comes_back_needs_no_operator`, and demands a copy |
| `a_revert_keeps_a_copy`, `a_revert_of_many_lone_writes` | `a_replica_is_kept_even_if`, `a_crashed_writers_copy_counts_only_the_blocks_that_were_in_flight` |
| `an_operator_can_revert`, `a_revert_that_was_answered`, `a_revert_on_a_hung_disk`, `a_revert_is_in_the_outbox` | `a_partial_replica_is_promoted`, `a_promote_on_a_hung_disk`, `a_promote_is_in_the_outbox` |
| `a_revert_past_the_nodes_own_sale` (two tests) | `if_its_source_comes_back_after_all` |
| `an_unanswered_trim`, `a_trim_that_revert_undid` | `an_unanswered_trim_in_the_replica`, `a_trim_of_a_block_that_had_not_arrived` |
| `an_incomplete_node_does_not_fill` | `a_node_that_is_behind_fills_an_empty_one`, `a_disk_that_is_half_filled` |
| `a_backup_from_a_resync_that_ended` | `a_backup_from_a_resync_needs_no_operator_once_a_merge` |
| `a_block_of_a_copy_that_its_holder_once_failed_to_read` | `a_block_that_its_holder_once_failed_to_read`: the read that fails is for the replica |
| `a_full_disk_refuses_writes` | `a_full_disk_refuses_writes_alone`: with the link it serves through its peer |
| `a_side_that_was_quiet`, `a_peek_never_waits` | Renamed. A node's own volume can now always be peeked at |

### Deleted

- `a_sale_is_kept_if_both_nodes_revert`, `a_sale_that_such_a_trim_overtook`, `a_block_that_force_gave_up` and `but_the_other_blocks_that_it_was_owed` need a volume
  that goes back, twice. Without `revert` they are the two stories about trims, and `a_merge_after_a_crash_in_a_resync`.
- `blocks_that_were_in_flight_are_resynced_first` kept holes out of the target's volume, which no longer has any (`f5`).

I agree with these, and with deleting `so_do_the_seeds_that_once_failed`, since those seeds now name other runs.

### What the stories found

- `overwriting_for_ever_does_not_grow_the_files` failed, at 104 blocks after 500 writes and 114 after 5,500. The notes now grow by 16 KiB before they are rewritten, and a checkpoint's
  reserved space had no room for them. The store reserves that now, and the test is unchanged.
- `s10` did not end in five minutes, since the oracle's audit of a disk was cubic in the number of writes. The audit was changed, and not the test.
- A write that a guest had forwarded could be refused as overtaken by itself (`one_client_that_goes`), and `Peek` of a node that is behind showed its peer's block. Both are fixed.
- The two `f4` tests run without the oracle, which would object to the lying node. Each checks that its lie was believed, and both fail if the switch skips its own checks.

## Incidents with real processes (`crates/twinvol/tests`)

### Tightened

| Test | What had changed | What it demands now |
|---|---|---|
| `a_divergence_is_held`, `a_node_restarted_while_separated` | They demanded that no bytes cross the link. The design forbids that, but nothing took its place | Only the two versions of the changed blocks cross, and restarts resend no more than was just written |
| `kills_in_the_middle_of_decisions` | A stopped node could always list one replica | It may only while its log lacks the decision. In my run the kills fell on both sides of the decision |
| `forty_flaps` | It allows three remembered generations for each flap, and had dropped the bound of 32 | It also checks that `status` lists at most 32 |
| `a_crash_of_both_nodes_right_after_a_resolve` | The resync was no longer paused | It is paused again, once the replicas are whole |
| `a_loser_too_full` | The disk fills before the fetch, and any refusal of `resolve` would do | The refusal must name the full disk |
| `status_and_health`, `the_survivor_has_a_whole_file_system` | Their copies no longer have holes. That left `COPY_UNREADABLE`, and the refusal that names `--zero-unreadable`, with no test at all | `a_copy_with_a_block_that_no_disk_can_read` is new, and tests both |

### Retold

Each is at least as strict as the story that it replaces.

| Was | Is | Why |
|---|---|---|
| `an_unused_target_serves_its_last_whole_image…` | `a_target_that_nobody_used_serves_its_old_volume…` | `freshness` replaces the two fields about images. The reads are the same |
| `a_used_target_stays_on_the_new_data_and_gives_eio…` | `a_target_reads_its_own_writes…`, `one_read_on_the_target…` | A volume has no holes, so every read must now succeed |
| `writing_on_the_last_whole_image_forks…` | `writing_on_the_old_volume_is_a_divergence…` | Renamed, and it also writes part of a block |
| `when_the_source_is_gone_for_good_revert…` | `when_the_source_is_gone_the_partial_replica…` | No `revert`. The old volume is served at once, and mirrored writes are in the replica |
| `a_winner_that_cannot_be_made_whole_needs_force` | `a_target_can_win_although…` | No `--force`. Every block must be the winner's, where either side's was allowed |
| `revert_gives_back_a_whole_file_system…` | `the_survivor_has_a_whole_file_system…` | The same sales are checked, with no operator. The copy has no holes, so `--zero-unreadable` is not needed |
| `revert_accepts_an_old_disk…` | `an_old_disk_serves_nothing_alone_until…` | `accept`. It also checks writes, a restart and a new peer |
| `a_revert_is_logged…` | `a_promotion_is_logged…` | `promote` |
| `a_rollback_that_passes_for_a_crash…_doubt_copy` | `…_in_a_copy` | The sale must now be in an ordinary copy on both nodes. Exporting a doubt copy moved to `a_write_in_flight_at_an_ordinary_crash…` |
| `a_target_with_no_room…gives_up_its_last_whole_image…` | `a_target_with_no_room_for_a_replica…` | The old volume stays until `empty` |

### Changed, and as strict as the design allows

| Test | Change, and why |
|---|---|
| `a_disk_that_fails`, `a_node_whose_files_have_holes` | The node's own clients must now be served, where they had to get errors |
| `a_full_disk_gives_enospc` | The link is cut first, since writes would otherwise go on through the peer. `a_peer_whose_disk_is_full` checks that they do |
| `a_damaged_block_is_eio` | A diverged node repairs from the replica, so the block is damaged there too. The peer's other version must still not be served |
| `a_backup_from_a_resync_whose_source_then_died` | It reads the newest copy, since the partial replica is now an older one |
| `both_logs_tell_the_story`, `events_give`, `an_export_on_the_target`, `commands_that_make_no_sense` | They expect the new acts, commands and words |
| `status_and_health` | A cut in mid-resync is now an error, since the node knows of writes that it cannot reach |
| `the_endangered_come_first`, `a_real_prometheus`, both in `pages.rs` | The resync is paused before the divergence, to keep data on one disk. Each side's version of a block counts, so 25 blocks became 40, and 130 became 240. The tables and headings show the holder |
| Both in `pages.rs`, `a_merge_is_suggested` | A partition table makes their volumes exclusive. So they set a long grace period, resolve with `--disconnect-clients`, or lift the fence afterwards |
| `a_peer_from_another_depot`, `sales_made_on_a_restored_backup`, `copied_files_that_lack_only_the_last_sale` | Copied files serve nothing alone, so `accept` comes first. The checks that follow are the same |
| `the_survivor_has_a_whole_file_system` | Its volume is `shared`, since it writes through a node that is behind. `a_source_that_burns_down_in_mid_resync` tells the story with the default |
| Every test with a disk of its own | Unmounting tries for 10 s, because the kernel closes io_uring's files a little after their process ends |

### New tests that were wrong as first written

| Test | What was wrong | Now |
|---|---|---|
| `writes_…_half_done…` | They waited for `client_writes_total`, which counts replies. So the writes were acknowledged alone before the pause | A later read on each connection shows that they were taken. That found a real bug, in a pause just shorter than the link timeout |
| `a_sale_just_before…`, `a_write_in_flight_at…` | A follower forwards its writes, so the one in flight never reached its disk | The node that crashes is first made to lead |
| `status_the_metrics_and_the_page…` | It expected 768 of `a`'s blocks on one disk. But `b` had overwritten its copy of 512 more. It also guessed the page's words | 1,280, and each size must stand by its node's name or label |
| `a_node_whose_disk_fails_with_sales…` | It waited for a rule that nothing promises | It waits until the peer says `behind`. The reads are the same |

I have only their author's account of the first forms, and the reasons hold. A pause was also added to `writes_that_wait_in_the_socket` when it failed over TCP. That hid a bug in the daemon, which is fixed, and the pause is gone.

Each of the seven incidents in `failover.rs` was run by its author against the binary of 3511fa8, and went wrong there. They found two bugs. A loss counted the survivor's own blocks along with the peer's.
And `accept` made a node forget that its files were copies, so that the peer's last acknowledged sale went into a copy where the pair should have diverged.

## Unit tests (`twinvol`, `store` and `mirror`)

Those of `store` and `mirror` were in no list. All are as strict as before, unless their row says otherwise.

| Test | Change, and why |
|---|---|
| `marks_outside_the_volume_and_counts_about_to_overflow` | The counts moved from the store to the history, and their check lost its test. **Added:** `numbers_about_to_overflow_are_not_sound`. It tests the rule, where the old one tested a whole recovery |
| The store's tests of images and of going back | They tell the same stories of versions and of a switch, with the same steps. The two in `wholesale.rs` went with that file, and `versions_agree_with_plain_maps` covers its successor |
| The golden store and ledger | They are written anew for format 2. The old store's fixture must be refused by name |
| `swapping_the_nodes_mirrors_the_verdict` | It runs over the new standings, and no writer may follow |
| `the_stored_numbers_of_acts_rules_and_causes_stay` | It pins the numbers of format 2 |
| `each_role_may_ask_just_so_much` | The new commands are refused to both roles, in place of `Revert` |
| The page's `a_resolved_divergence_and_an_open_one` | It is renamed for a merge, and asserts the same |
| `clients::tests` | The scene names its client, since one without a name is not served |
| `alerts-test.yml` | An hour of writing alone fires at the same minute, but not if those writes are on both disks. A replica whose source stays away fires after two minutes |

## The drill (`crates/drill`)

The promises are numbered as in `crates/drill/PROMISES.md`. The drill is stricter on the whole: far fewer errors are excused, every node is read whole, and doubt copies no longer count.

### Tightened

With these changes, 39 rounds of the scenarios that they touch passed, with 44 power losses, in a development build.

| Check | What had changed | What it demands now |
|---|---|---|
| 32, the audit log | If the pair was diverged again after an interrupted `resolve`, the loser's log was believed | The decision took effect if the loser's history has a generation that only the winner had. No log vouches for itself |
| A refused merge | After a disk had gone back, any failure with status 1 was taken for this refusal | The message must name the old disk |
| 42, `resolve` moves no data | It was not judged while an older copy had yet to be fetched | The volume's bytes are always judged |
| 28, the history | It compared what `status` lists, which is at most 32, with 4,096 | It compares that with 32 again |
| `rollback`, `copied-backup` | The old disk was written to alone in half of the rounds, which was not listed | That happens in three of four again |

### Changed, and as strict as the design allows

| Was | Is |
|---|---|
| `power-revert` and 33 checked that `revert` gives the last whole image | `promote` and `accept` replace it. The volume is the old one or the copy, and every ticket is found |
| 11 excused a read on a cut target after 10 s, any error on a bad disk, and any lost connection after any earlier kill | None of these is excused. Three excuses are new, since 37 and 38 demand them |
| A node with missing blocks was not read back | Every node is read whole |
| 35 counted the peer's doubt copies, and 34 and 35 excused all of a node's sales after a backup in a resync | Only the volume and divergence copies count, and only sales that may have been made alone are excused |
| After a `resolve` at rest, either node could serve its old image for a while, and the next scenario began in that resync | Both must show the result when the command returns, and there is no such resync |
| 8 bound a node once it had served one of the peer's writes | It binds each connection, and the node if it served the write alone |
| `full-disk` wrote on the full node once it had room | It writes there while the disk is full too, and allows no error |
| `cut-resync` sometimes waited 10 s for a missing block | No block is missing, so it reads the whole volume instead |
| The fault in a `resolve` struck in one of three flushes | It strikes in one of four, and mostly once the replicas are whole, or it would miss the decision |

### New checks that failed, and were themselves wrong

I agree with each reason, from the code and the checker's own tests. I did not replay the failed records. The change to 42 was wider than its reason, and is narrowed above.

| Check | Failure | Change |
|---|---|---|
| 39, seed 4, 3 rounds | It took `linked` and `behind` for serving through the peer, before the meeting had given a verdict | The state must be `resyncing`, or the node must say that it serves through its peer |
| 39, seed 5, 1 round | Two statuses from two links had the same `separations_total`, since the first link never began to mirror. The read between them was made with no link | Unless the first says `resyncing`, no link may have been restored between them |
| 11, seed 8, 2 rounds | It did not excuse closing a connection that had read a write in doubt, which the core had just begun to do so as to keep 38 | That is excused, if the record shows such a read |
| `emptied`, seeds 1 and 2 | It asked for `empty` on a disk with room. The design offers it only without | The disk is filled first |
| `emptied`, seed 3 | It asked for `empty` on a disk too full to record anything | Such a node is given room instead |
| `emptied`, seed 1 | The disk had found room again just before `empty`, which was rightly refused | It asks whenever the node says that it is full, and the node must be emptied or level within 60 s |
| `emptied`, seed 1 | `empty` was rightly refused while a copy was held: one that had come back with an old disk, and that the drill did not know | Every listed copy is released first |
| 7, seed 1, 1 round | It took a read for one on a connected node, since the history was the same before and after. The node had been `separated` in between; a meeting no longer begins a generation by itself | The count of separations must be the same too, which the history used to imply |
| 42, seed 1, 1 round | It counted the fetch of an older copy, which an old disk lacked, against the `resolve` that preceded it | It is not judged unless all older copies are `complete` on both nodes |
| `full-disk`, seed 1 | The drill stopped: a power loss had taken away the file that filled the disk | That file is synced, so the disk stays full |
| `promote`, seed 5 | It waited for a sale after the last ticket had been sold | Sales slow down, and never stop |
| `promote` | None; changed with the fix to `--force` | After `--force` of a partial copy, a block that the copy lacks may keep the old volume's ticket |

The records that failed 7, 11 and 39 pass the corrected checker. `what_a_connected_node_served_survives`, `a_node_that_is_behind_reads_nothing_old` and
`so_is_one_that_has_seen_a_write_in_doubt` have both sides of each change.

## The storm and the benchmark (`crates/storm`, `crates/bench`)

The two short storms are unchanged, as are every schedule, seed and load.

| Where | Change, and why |
|---|---|
| The storm's target for the history | It was at most 32 generations on every node. It became at most 4 for each split, but on average, which was not listed. **Tightened:** it is judged by the worst node again, which had 3.17 in a short storm |
| "No pair needs a full copy" | It reads the amounts in both nodes' logs, since only the sender logs one now. The bound is the same, and the parser's test tells the same story |
| "Meetings interrupted" | It also counts cuts of a diverged pair, which now mirrors |
| Two new promises | A diverged pair's replicas become whole, and `resolve` then moves no data |
| `large --cases fork` | It is removed, since nothing goes back. `switch` times what replaces it |
| `cycle` and `full` | They wait for whole replicas before `resolve`, as a phase of its own. In `cycle` that has the same latency targets as the rest |

## The simulator's oracle, schedules and planted bugs

These were checked separately, and I give no verdict on them. Since the hold, a connection that makes a request counts as a client. At the end of a schedule the operator also accepts two emptied nodes,
which the oracle allows only after a disk was replaced.

The oracle was rewritten for [fetch, then switch](../fetch-then-switch.md). The old one is `crates/sim/src/oracle` at 3511fa8.

### The oracle's checks

| At 3511fa8 | Now |
|---|---|
| A read returns one of the cell's candidates, and pins it | The same (`Version::objection`, `pin`). Added: no connection sees a block go back, and recovery's result is pinned too |
| A block is never torn; extents are right; marks show in extents | The same |
| A sampled power loss leaves the volume right, but only on a disk that had been level | The same on every disk, at every start, before every replacement and at the end. Added: the copies, and that every write which this disk owes is in some version on it |
| The bitmaps cover all that differs (read from the node's sets) | Gone, since no set is read. A lost mark shows as a stale read or a failed audit; `lost-mark` is still caught |
| A resync plans no more blocks than were written lately | The same bound, on the bytes that `status` says were sent |
| No automatic verdict when both wrote; no divergence when one did | The same, from what `status` says (`check_may_follow`, `check_divergence`) |
| `OldDisk` or a refusal only after a replaced disk | The same. A promotion or a forgotten history also allows `OldDisk`, and a promotion a refusal |
| The loser's copy holds its volume, never changes, and lasts until released | The same |
| A confirmed `resolve` was obeyed | The same by its effects. While several orders are open at once, it may be any of them with that loser |
| A doubt copy holds the volume's blocks, and the newest eight last | It never changes, and lasts until it is released or expires. Its contents are not checked cell by cell, but no acknowledged write may now depend on one |
| Forks, whole images, seals and debts | Gone with the mechanism. A node that is behind must show none of its peer's writes until it switches |
| Each error has an excuse | The same, but none lasts for the rest of a run. Missing blocks no longer excuse EIO, and a failed disk does not while its peer is in reach. New errors and closed connections have their own |
| No false report of damage | The same, in the world instead of the oracle |
| No leaked slots (read from the store) | `used_bytes` must equal the blocks that an export visits |
| At most 32 generations | At most `history_generations`, as far as `status` shows them |

[An independent check](../simulator.md#an-independent-check) found more checks weaker than this table says, tightened most, and lists what remains.

**One check was knowingly made weaker.** A backup restored *by copying* had to be recognised, so the peer's last mirrored writes could not leave the volume.
Now they may, as after a rollback in place, but only for an ordinary copy. Before, a doubt copy was enough.

**A pair that merges by itself** says `resyncing` while it is diverged, so until it is `connected` the oracle cannot tell whether it has merged,
and allows both. The old oracle was told by a notice.

### Schedules and tests

- `--debts` is replaced by `--switches`: flaps in mid-resync with clients on the target, decisions cut half way, lost disks, late writes and a target without room.
- `so_do_the_seeds_that_once_failed` is deleted. A seed names a run only while the core and the schedules stay the same, and both were rewritten. Its bugs have named incidents.
- `Revert` and `force` are replaced by `Promote`, `Accept` and `Empty`. A quarter of the seeds replace a second disk before the pair has recovered from the first.
- The search has three more situations: clients on a resync's target, a failed disk that is replaced, and a write that sat through a pause.

### Planted bugs

Those of seals, forks, write-offs, head starts, debts, `--force` and `revert` went with the code. `no-promotion` is now `not-applied-again`, `no-doubt-copy` is
`rollback-in-a-doubt-copy`, and `revert-answered-early` is `promote-answered-early`. The others are planted in their new places.

## A client that had not really gone

`writes_abandoned_in_a_pause_too_short_to_separate` failed once in a whole `make test`, at a load of 60. It dropped its sockets to abandon its writes. But a child process that another
test is starting holds a copy of every socket until it has run `exec`, so the node can still see the client, and rightly applies its writes. Alone, the test passed 48 of 48 runs under the same load.
With a thread added that forks, it failed 8 of 8, in the same way. It and its twin for a short cut now shut their sockets down, which no copy can delay. Nothing else in them has changed.
Somebody else has checked that change, and found the tests as strict. The fork is inferred from those runs, and was not observed in the one that failed.
