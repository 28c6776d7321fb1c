# Scenarios and the tests that hold them

The tests' names are as of 310ae4ea. [The promises](../testing/promises.md) give the present checks.

Run a test by the start of its name: `cargo test --workspace NAME`. Those marked † use real processes
(`testing/incidents`). Most of the others are simulated (`testing/sim/tests`), where the
oracle checks every reply as well as what the test asserts; the rest are unit tests. *Drill N* is a
promise of [the drill](../testing/drill/PROMISES.md). *The search* is
`no_fault_at_any_step_of_a_meeting_breaks_a_promise`.

## Faults that the first design had

Each was reproduced at 3511fa8, and together they led to [fetch, then switch](fetch-then-switch.md).
`f1` to `f8` are in `first_design.rs` and `lying_peer.rs`, under `testing/sim/tests/incidents`.

| | What went wrong | Held by |
|---|---|---|
| 1 | One disk of a diverged pair died, and all of that side's writes went with it | `f1`; `every_sale_of_a_diverged_side`† |
| 2 | An original disk was put back after its backup, and its later sale was overwritten | `f2`; `an_original_disk_that_replaces_its_backup`† |
| 3 | A rollback hid the last sale, and later crashes evicted the only copy of it | `f3`; `a_sale_just_before_both_nodes_stop`† |
| 4 | A node that knew that both had written obeyed its peer's plain resync | `f4` |
| 5 | After one read and a cut, a resync's target gave EIO for most blocks | `f5`; `one_read_on_the_target_before_the_cut`† |
| 6 | Bad blocks on the source stranded their neighbours, and held up the resync for ever | `f6`; `rotten_blocks_on_the_source`†; `an_unreadable_sector_on_the_source`† |
| 7 | A backup from a split, restored 17 flaps later, caused a false divergence | `f7`; `a_backup_from_a_split_is_recognised`† |
| 8 | A node whose disk failed gave only EIO, though its peer was in reach | `f8`; `clients_see_nothing_of_a_disk`† |
| | Writes that a client had given up replaced newer ones | `writes_that_a_client_gave_up`; `writes_abandoned`†; `the_tcp_backlog_of_a_client`†; drill 37 |

A model of the second design found five mistakes in its first draft. `m1` to `m5` are in `model.rs`.

| | What the draft overlooked | Held by |
|---|---|---|
| 1 | A restored target does not look old, since fetching never changed its volume | `m1` |
| 2 | A merge descends from generations whose blocks it lacks | `m2` |
| 3 | A replica can be ahead of its source, and a confirmation can be older than a mark | `m3` |
| 4 | A source can miss its target's switch | `m4` |
| 5 | A rollback and a crash leave the same bytes | `m5` |

## Faults at the edges of the second design

Each was [reproduced at 2b84136](edges-at-2b84136.md), with each node's directory on one disk and its data on another.

| | What went wrong | Held by |
|---|---|---|
| 1 | A node that had sold through its peer restarted in a cut, and answered from its old disk | `a_node_that_sold_through_its_peer_and_restarts`†; `a_node_that_sold_through_its_peer_does_not_answer_from_its_old_disk_after_a_power_loss`† |
| 2 | Lone writes went with their disk, and no loss was reported, or one was forgotten | `writes_made_alone_in_a_cut`†; `writes_made_alone_while_the_peers_disk_was_out_are_a_loss_once_their_disk_goes`†; `a_loss_that_nobody_has_accepted`† |
| 3 | A copy was on one disk only, and `status` said that nothing was | `a_copy_that_is_on_one_disk_only`†; `once_nothing_is_said_to_be`† |
| 4 | A fenced client, or a read-only mount that was remounted, wrote with a stale cache | `a_fence_outlasts`†; `a_fence_that_is_made_while`†; `a_read_only_mount`† |
| 5 | A replica took the room that sales needed | `a_replica_that_does_not_fit`†; `no_replica_takes_the_room_of_a_node_that_is_behind_and_then_cut_off_again`†; `a_replica_that_did_fit`† |
| 6 | A new mount hung for the whole of a resync | `a_new_mount_on_a_node`† |
| 7 | A power loss, or a disk that came back intact, needed an operator | `power_losses_`†; `a_disk_that_fails_at_the_first_write`†; `a_disk_that_fails_under_load`† |
| 8 | A waiting `resolve` could not be withdrawn | `a_waiting_resolve_is_withdrawn`† |
| | A backup brought back a released copy, and a warning outlived its disk | `a_backup_brings_back_neither`†; `a_warning_about_damage_goes`† |
| | A connection that was closed at a cut failed reads of its own writes, and nothing said why | `a_cut_costs_a_node_that_is_behind`† |

What mended these has tests of its own.

| Rule | Held by |
|---|---|
| A refused opening gives a stock client the reason | `a_refused_opening_tells_a_stock_client`† |
| `NAME.ro` always opens and cannot write, and listing never takes the hold | `the_read_only_export_always_opens`†; `listing_and_asking_about_exports`† |
| A memo that cannot be saved stops no sale to a working disk, and is a warning | `a_memo_on_a_disk_that`† |

## Faults that other systems have had

From the change logs and bug trackers of DRBD, Linux md, Longhorn and Crucible, retold for two nodes.
`s01` to `s26` are in `testing/sim/tests/incidents/other_systems.rs`.

| | What went wrong there | Held by |
|---|---|---|
| 1 | A node that crashed while writing became the source | `s01`; drill `power-one` |
| 2 | The end of a resync went unheard, and the stale node became the source, again and again | `s02` |
| 3 | Equal generations were taken as a reason to clear the marks | `s03` |
| 4 | Equal counters hid that both sides had written | `s04` |
| 5 | Time stamps and sizes picked the survivor | `s05` |
| 6 | The two nodes reached different verdicts | `s06`; `swapping_the_nodes_mirrors_the_verdict` |
| 7 | A new generation was saved seconds after the write that began it | `s07` |
| 8 | Saving a new generation failed, and the write went on | `s08` |
| 9 | A cut while generations changed gave a false split or a full copy | The search |
| 10 | Generations that changed during a flap gave a false split | `s10` (two tests); `forty_flaps_under_load`† |
| 11 | Abandoned meetings pushed the shared generation out of the history | `s11` |
| 12 | A restored backup was not recognised | `s12`; `a_backup_from_beyond_the_history`† |
| 13 | A blank disk looked level with a pair that had never been separated | `s13` |
| 14 | A snapshot, or data without its metadata, was restored unnoticed | `s14`; `a_restore_of_only_some_files`†; `files_of_different_moments`† |
| 15 | Writes just before a crash were left unmarked | `s15`; drill 13 |
| 16 | Writes were left unmarked while the peer's disk was dead but its link up | `s16`; drill `bad-disk` |
| 17 | Writes made while the marks were exchanged were never mirrored | `s17` |
| 18 | A late confirmation from a resync cleared a newer mark | `s18` |
| 19 | A resync overwrote a newer write | `s19` |
| 20 | Replies from an earlier connection kept a resync from ending | `s20` |
| 21 | A throttled resync lost ground for ever | `s21` |
| 22 | A resync filled the link, which then timed out | `s22`; `a_heartbeat_overtakes_resync` |
| 23 | A resync hung when a peer froze | `s23` |
| 24 | Scattered writes deadlocked on a full activity log | `s24` (there is no such log; it bursts on the store's own) |
| 25 | Scanning a huge bitmap froze the host, or ran past its end | `s25`, for sizes. Simulated time does not count CPU, so stalls are `make bench`'s to find |
| 26 | Verifying under load raised false alarms | `s26` |

## Who may write

These are in `holds.rs` and `openings.rs`, under `testing/sim/tests/incidents`. `schedules_on_an_exclusive_volume_keep_every_promise` holds random schedules to the same rules.

| Rule | Held by |
|---|---|
| The hold begins at the opening | `of_two_simultaneous_openings`; `a_read_only_mount_that_is_remounted`; `a_mount_that_reconnects_after_a_cut` |
| An opening on a node that is behind succeeds, or is refused within 10 s | `a_mount_on_a_node_that_is_behind`; `a_remount_on_a_node_that_is_being_refilled` |
| The hold passes after its holder's clean leave, and nobody else's | `the_hold_passes_as_soon_as`; `a_probes_clean_disconnect` |
| A remote client's hold outlasts a power loss, and a local one's ends with its process or the boot | `a_remote_hold_outlasts`; `a_local_hold_or_fence` |
| A fence holds however the client is known, outlasts a disk, and warns if it would stop the next mount | `a_client_with_a_certificate_is_fenced`; `a_fence_outlasts_its_nodes_disk`; `a_failover_to_the_loser` |
| A holder never gets a volume that is older than its cache | `a_holder_is_not_pinned`; `a_guest_that_restarts_and_is_cut_off` |
| A holder writes only while the volume has gained nothing that it did not write | All of `stale_caches.rs`; `an_nbd_client_that_persists`† |
| A peer's lie takes no hold | `a_message_about_the_hold`; `a_false_claim_or_confirmation` |
| An evicted client never writes until it is unfenced | `an_evicted_client_may_reconnect`; `an_evicted_client_that_is_back_late_with_a_write_on_the_link_stays_fenced`; `a_restart_does_not_give_the_hold_back`; `each_of_two_evictions`; `a_client_whose_grace_period_has_ended` |
| A volume never changes under its holder | `a_resync_does_not_change_the_volume`; `if_that_mount_writes`; `a_merge_that_is_cut_short_does_not_reach` |
| One volume has one holder | `the_write_that_makes_a_volume_exclusive`; `a_write_that_came_just_before`; `a_first_write_in_the_middle_of_a_meeting`; `a_volume_that_turns_exclusive` |
| A blank volume needs its own flag, and is never begun beside a peer with data | `accept_starts_no_blank_volume`†; `no_blank_volume_is_begun`; `no_blank_volume_is_begun_by_a_half_filled_node`; `no_blank_volume_is_begun_beside_a_peer_whose_disk_only_hangs` |
| A command does what it showed, or nothing | `a_yes_to_`; `resolve_decides_no_later`†; `the_hold_is_taken_from`; `the_hold_is_not_taken_from_a_later_client_than_was_shown`; `nor_from_one_that`; `no_fence_is_lifted` |
| A loss is reported until it is accepted, and only if there may be one | `a_loss_is_reported_however`; `a_restart_after_an_empty_disk_has_been_met`; `a_second_empty_disk_is_no_loss_if_its_node_remembers_that_it_wrote_nothing`; `a_new_machine_is_a_possible_loss_until_it_is_accepted` |

## Rules of the design

| | Rule | Held by |
|---|---|---|
| **Store** | A mark is part of its write's commit, and costs no I/O; nothing waits on a timer | `a_lone_write_with_its_mark`; `a_store_agrees_with_its_model` |
| | One sync covers a batch | `writes_that_arrive_together_share_a_sync` |
| | A torn tail is dropped; damage to what was synced never is | `a_store_agrees_with_its_model`; `a_commit_with_two_damaged_blocks`; `damage_to_the_commit_that_vouched` |
| | One damaged block of metadata is mended and reported | `a_damaged_block_of_any_file`; `a_mended_commit_is_reported`; `a_damaged_block_of_metadata`† |
| | A copy of the files that did not finish is no mirror | `a_file_that_lacks_much`†; `a_copy_that_lacks_a_few_blocks`† |
| | No turn walks a whole map or a whole queue | The simulator's `short_turns.rs` |
| | A disk that has room takes sales | `an_export_gives_way_to_sales`†; `a_full_disk_empties_its_log`; `a_btrfs_disk_that_has_been_full`†; `a_disk_that_had_been_full_before`†; `dropping_a_version_on_a_full_disk`; `a_store_that_was_copied_with_holes`† |
| | Damage to the last commit costs only that block | `a_last_commit_that_is_known_to_be_durable`; `damage_to_the_last_commit`† |
| | No slot is reused while recovery might check it, or a read needs it | `breaking_any_rule_of_the_paged_store` |
| | A failed sync is not retried | `a_failed_write_or_sync_is_never_retried` |
| | Every read is checked; a repair must be the same version | `a_damaged_block_is_repaired_from_the_peer`; `a_damaged_block_is_not_replaced_by_another_version`; `a_damaged_block_is_not_read_from_a_winner` |
| | A read error that passes leaves no hole, and costs no good block | All of `passing_errors.rs` in the simulator's incidents |
| | Versions share their equal blocks | `a_volume_stays_in_order_when_overwritten`; `a_store_agrees_with_its_model` |
| | A raw image can be exported offline | `a_sparse_raw_image_can_be_exported`† |
| | ... but an empty or old one never replaces a backup unasked | `a_stopped_node_that_is_empty`†; `a_stopped_node_that_is_behind`†; `a_node_whose_disk_is_outdated_or_may_be_exports_only_as_a_salvage`†; `writes_that_were_set_aside`† |
| | The bare directory under a missing mount is never taken for a new disk | The tests in `missing_mount.rs`† |
| **Connected** | One order of writes, partial ones included | `overlapping_partial_writes_from_both_nodes`; `two_nodes_writing_different_bytes`† |
| | One round trip from the leader and two from the follower, with both memos saved at once | `a_mirrored_write_costs_one_round_trip`; `the_two_memos_are_saved` |
| | On both disks before the reply, without FUA | `a_write_waits_for_the_peers_disk`; drill 2 |
| | Trim reads as zeros on both | `a_trimmed_block_is_zeros_on_both_nodes` |
| | A write in flight at a cut is marked before its reply | `a_write_in_flight_at_a_cut_is_marked` |
| | It takes effect once, whoever leads next | `a_write_that_a_cut_interrupts_takes_effect_once`; `an_interrupted_write_whose_leader_restarts_in_between_takes_effect_once`; `a_write_that_the_follower_then_applies_alone_takes_effect_once` |
| | A long trim that ends mirrored is all on both disks | `a_long_trim_that_ends_mirrored` |
| | Heartbeats and reads through the peer do not queue behind data | `a_heartbeat_overtakes_resync`; `a_read_through_the_peer_can_overtake` |
| | A silent or hung peer is left, a busy one is not | `a_silent_cut_does_not_stop_sales`†; `a_peer_whose_disk_hangs`; `a_peer_whose_disk_is_only_slow`; `a_pair_kept_busy_with_the_largest_writes`† |
| | A write that nobody waits for never lands late, and one that was overtaken fails | `abandoned_writes_do_not_land_late_after_a_stall_too_short_to_separate_the_nodes`; `if_the_client_still_waits`; `one_client_that_goes`; `an_abandoned_write_of_part` |
| **History** | A generation begins at its first write, and none continues after a cut or a start | `only_the_first_lone_write_after_a_cut`; `flaps_and_restarts_without_a_write`; `s07` |
| | It is bounded, and forgetting costs no sale | `s10`; `s11`; `a_lone_writer_that_restarts_two_thousand_times`; `a_divergence_outlasts_two_thousand_flaps`; `a_backup_from_beyond_the_history_is_left` |
| | Marks are exact to 4 KiB | `only_the_changed_blocks_are_copied` |
| | Clocks, counters and amounts decide nothing | `s04`; `s05` |
| **Meeting** | Both nodes reach one verdict, and name its rule | `s06`; `swapping_the_nodes_mirrors_the_verdict` |
| | No block crosses the link before the verdict | `a_node_that_restarts_while_separated_mirrors_nothing` |
| | An empty node is filled, and serves nothing alone until then | `an_empty_disk_answers_nobody`; `a_disk_that_is_half_filled`; `s13` |
| | A backup that is copied over the old files is recognised | `a_backup_that_is_copied_over_the_old_files`† |
| | A machine that is restored with its memory loses no sale, however often it restarts or its data is moved, and any that go with a disk are reported | `as_many_sales_outlast_a_restart`; `they_outlast`; `sales_of_a_second_life`; `a_mirrored_sale_is_not_taken`; `a_disk_that_went_far_beyond`; `sales_that_the_peer_had_only_heard_of` |
| | An old disk that serves nothing says so, and the advice leads out | `a_restored_loser_says`†; `after_both_disks_are_restored_the_advice`† |
| | An old disk is compared by hash, and diverges only if it holds lone writes of its own | `s12`; `an_old_disk_that_wrote_alone`; `an_old_disk_whose_lone_writes_the_peer_already_has` |
| | A disk that is known to be old serves nothing alone, unless an operator accepts it | `a_disk_that_a_meeting_showed_to_be_old`; `unless_an_operator_accepts_it` |
| | Strangers and clones are refused, with the reason | `a_peer_of_another_volume_or_size`†; `a_peer_from_another_depot`†; `a_clone_of_a_nodes_directory`† |
| | Writes go on during a meeting | `s17`; `an_overlap_that_appears_during_an_automatic_merge`; the search |
| | A node that starts looks for its peer first, and then serves alone | `a_node_that_reboots_catches_up`; `a_node_restarted_while_separated_still_knows`† |
| | A first lone write waits for a meeting that moves | `a_first_lone_write_waits_for_a_meeting`; `a_reset_connection_does_not_split_two_writers` |
| **In flight** | Such writes never make a divergence, and an ordinary crash drops none | `writes_that_were_only_in_flight`; `m5`; `s03`; `one_writer_does_not_diverge_after_any_number_of_cuts_that_catch_very_many_writes` |
| | One that must be dropped goes into a copy on both nodes, also if a rollback hid that it was acknowledged | `a_rollback_that_passes_for_a_crash`; `a_writer_that_keeps_crashing`; `a_switch_that_sets_a_write_in_flight_aside` |
| | The listing says where such a copy is, and hundreds of them slow nothing | `the_listing_says_whether_such_a_copy`; `hundreds_of_such_copies` |
| | That copy raises no alarm, and stays until `release` | `a_power_loss_under_load_and_a_cut`; `no_number_of_crashes_evicts`; `a_doubt_copy_never_expires` |
| | A write that one of the peer's copies holds was not in flight | `a_promotion_on_the_peer` |
| **Memo** | A node that acknowledged writes through its peer knows that after a restart | `a_guest_that_restarts_with_its_disk_working` |
| | Writes and copies that went with their only disk are a loss | `a_node_that_replaces_the_only_disk`; `a_copy_whose_source_dies_half_way` |
| | The size of a loss is a true bound, or unknown, and it says since when writes are missing | `a_loss_is_not_understated`; `a_day_of_mirrored_sales`† |
| | Both nodes show and log a loss, and its return | `a_new_server_shows_and_logs`; `writes_that_come_back_after_an_accept`; `a_loss_that_is_found_as_the_disk_fails`† |
| | A restored server beside a node that was down may be a loss | `a_restored_server_beside`; `a_restored_data_disk_beside` |
| | A loss that has been shown outlasts a power loss | `a_loss_that_has_been_shown` |
| | A decision that meets a failing disk is in each log once, if it took effect | `a_decision_that_went_with`; `a_decision_is_not_logged_again`; `a_release_that_meets_a_dead_disk` |
| | A partial copy gives what had arrived, and no older data in place of the rest | `a_partial_copy_gives_what_had_arrived` |
| | A loss outlasts the next disk, and one `accept` clears it on both nodes | `a_loss_outlasts_the_next_disk` |
| | A late memo holds up one sale for half a second, and raises an alarm | `a_late_memo` |
| | A data disk that goes back by one sale is found out, and a power loss is not taken for that | `a_data_disk_that_goes_back_by_one_lone_sale`, `a_power_loss_at_any_moment_of_a_sale` |
| | A damaged or missing memo is a problem until it is accepted | `a_damaged_or_missing_memo` |
| | Without a disk for its memo, a node acknowledges nothing through its peer | `a_node_with_one_disk_refuses_writes` |
| | A backup brings back no released copy, and a reused generation costs no sale | `a_backup_does_not_bring_back`; `a_machine_that_is_restored_with_its_memory` |
| **Room** | A fetch leaves the reserve to sales, unless it ends in a switch | `a_fetch_that_does_not_fit`; `a_fetch_that_ends_in_a_switch_may_use_the_reserve` |
| | A replica is given up before a sale fails, but only with the link | `a_replica_is_given_up`; `its_node_still_knows`; `without_the_link_the_replica_stays` |
| | One node always keeps the whole copy | `of_two_full_disks_one_keeps`; `a_copy_counts_as_on_one_disk_while_the_other_is_out_or_has_yet_to_get_it` |
| | No single clock makes a copy old enough to release | `a_new_copy_with_an_old_date`† |
| | A copy is fetched while the pair is diverged | `a_copy_that_is_made_in_a_divergence`; `a_decision_or_a_cut_at_any_step` |
| | A copy gives up nothing without proof | `a_full_disk_keeps_a_sale` |
| **Resync** | A crash resumes it, and a flap resends only what changed in it | `a_resync_resumes_after_a_crash`; `a_flap_in_a_resync_resends` |
| | New writes are on both disks before their reply, and no late batch overwrites one | `a_write_during_a_resync_is_on_the_targets_disk`; `s19` |
| | A cut leaves the target's volume as it was, and a write on that is a divergence | `a_cut_in_a_resync_leaves`; `a_write_on_that_volume` |
| | The switch is all or nothing, wherever a fault falls | `a_resync_and_its_switch`; the search |
| | Without room it stops, and an operator may empty a volume that the peer has all of | `without_room_for_a_replica`; `an_operator_can_empty`; `a_volume_with_a_write_that_the_peer_lacks_cannot_be_emptied` |
| | It yields to clients | `a_resync_keeps_less_under_way_while_clients_write`; `a_resync_takes_what_its_clients_can_spare_and_never_stops` |
| **Behind** | Clients are served from the peer's volume | `nobody_reads_old_data`; `a_client_that_reads_and_writes_throughout_the_switch` |
| | Their writes are in both volumes, and count as written by neither side | `a_write_through_the_peer_is`; `a_write_through_the_peer_is_no_overlap_when_either_side_later_writes_that_block_alone` |
| | No connection sees an acknowledged write go away | `a_connection_that_has_read`; `a_plain_cut_closes_no_connection`; drill 38 |
| **No disk** | A node whose disk fails, hangs or is full serves through its peer | `f8`; `a_disk_that_fails_at_any_step_of_a_burst` |
| | ... but only if the peer has all of its writes, or after `accept` | `a_node_with_writes_that_its_peer_lacks`; `a_guest_is_not_served`; `accept_lets_a_node`; `if_that_disk_comes_back` |
| | After that its own disk is an old one | `without_the_link_it_gives_errors`; `a_mended_disk_gives_no_old_data_until_it_has_caught_up_or_an_operator_accepts` |
| **Divergence** | Both sides stay writable, and each write is on both disks before its reply | `a_divergence_is_held_through_restarts`†; `while_diverged_a_write_waits`; drill 17, 18, 40 |
| | Both nodes show how much of each version is on one disk only | `both_nodes_show_how_much_of_each_version` |
| | `resolve` waits for both replicas, and then moves no data | `resolve_waits_until_both_versions_are_whole`; `with_whole_replicas` |
| | While it waits, it can be withdrawn | `a_resolve_that_waits_can_be_withdrawn`; `a_withdrawal_at_any_step` |
| | It is the loser's switch, and is never undone | `a_resolve_and_the_losers_switch`; `a_winner_that_missed_the_decision`; `every_write_made_during_a_decision` |
| | It refuses while the loser has clients | `resolve_refuses_while_the_loser_has_clients`; drill 25 |
| | A long trim that its node's clients began before it is whole afterwards | The stories `a-long-trim-loses-a-decision` and `a-long-trim-loses-a-merge` |
| | A merge keeps both sides, and copies the overlap | `a_merge_keeps_both_sides_and_puts`; `a_merge_and_both_its_switches` |
| | Merging by itself is opt-in, and only without overlap | `a_volume_merges_by_itself_only_if` |
| | ... and then needs no operator through any number of flaps | `both_offices_sell_through_flaps`; `both_sell_through_forty_flaps`† |
| | `diff` has times, a map and each side's partitions, and changes nothing | `the_times_and_places`†; `each_sides_own_table`†; `a_hostile_gpt`; `a_peek_never_waits` |
| **Copies** | The loser's whole volume is kept, read-only, with a map of its writes | `both_sales_survive_a_split_and_power_loss`; `a_copy_is_read_only_maps`† |
| | A copy gets onto both nodes, and outlasts restarts and later divergences | `the_filling_of_a_new_disk`; `a_copy_outlasts_the_losers_disk` |
| | `release` needs the link, and an interrupted one is finished | `release_needs_the_link_and_an_interrupted_one` |
| | A full disk costs a copy's surroundings, never its own blocks | `a_full_disk_gives_up_a_copys_surroundings` |
| | `promote` makes a copy the volume, and the volume a copy | `a_wrong_decision_can_be_reversed`; `a_promote_and_its_switch`; `a_partial_replica_is_promoted_only_by_force` |
| | An auditor finds the missing sales without changing the copy | `an_auditor_finds_the_missing_sales`† |
| | A decision and its entry in the audit log are one commit | `a_resolve_is_in_the_outbox`; `a_promote_is_in_the_outbox`; `a_release_is_in_the_outbox` |
| **Fleet** | Only an operator's key changes anything: not a stranger's, the peer's, a read-only or a revoked one | `without_an_operators_key`†; `each_role_may_ask` |
| | Only what was shown is done | `what_appears_after_the_plan_was_shown`† |
| | A bad line, a silent node or a wrong key fails alone | `the_endangered_come_first`†; `many_pairs_are_resolved`†; `each_mistake_costs_one_line` |
| | Strangers keep nobody out | `strangers_at_the_admin_port`†; `a_flood_displaces_its_own` |
| | Nor do they hold up a sale, or raise an alarm; root follows no planted link | The incidents in `strangers.rs`† |
| **Daemon** | It starts whatever has become of its network, and ignores SIGHUP | The incidents in `starting.rs`† |
| | A node that wakes looks for its peer, with or without a link | `a_node_that_had_no_link_when_it_was_paused`; `a_paused_leader_that_has_not_heard_of_its_followers_switch_looks_for_its_peer` |
| | A suspend is a pause | `a_node_that_wakes_from_a_suspend`†; `a_write_that_sat_through_a_suspend`† |
| | A hung disk holds up neither the event loop, nor `health`, nor `attach` | The incidents in `hangs.rs`† |
| | The unit outlives the data disk, and a planned move drops no file | The incidents in `guide.rs`† |
| | The pages follow the state, and show markup as text | `a_nodes_page_follows`†; `the_fleets_page_needs_only`† |

[promises.md](../testing/promises.md) gives the checks for each promise. `make planted` shows that these checks can fail: see [planted bugs](planted-bugs.md).
