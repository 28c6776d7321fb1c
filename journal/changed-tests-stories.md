# The simulator's incidents, changed for fetch-then-switch

These are the changes to `crates/sim/tests/incidents` since 3511fa8, for an independent check. Names are cut short. Tests that are not listed assert what they did.

## The same name, and another assertion or set-up

| Test | Change, and why |
|---|---|
| All | `Pair::read` and `write` connect again and repeat the request if the node closes the connection, as a client would. Tests about connections look at them directly |
| `s02`, `s11` | They wait for the switch or the verdict, since there is no adoption |
| `s03` | One write comes first, since a generation now begins at its first write. `only_the_first_lone_write` ends with one for the same reason |
| `s05`, `a_node_that_restarts_while_separated` | "Nothing is copied" became "neither volume changes", since a diverged pair now fetches. The second also demands that nothing is sent before the verdict |
| `s10` (ten thousand), `s11` | The history holds 32 generations, as it did, in place of the new default of 4,096 |
| `s23` | A target that writes while its source is frozen has diverged, so an operator merges. It also reads the sale back |
| `a_machine_without_budget` | A read through the peer no longer lowers `missing_blocks` |
| `a_mirrored_write_costs_one_round_trip` | It sees the write arrive by `is_at_rest`, since `inspect` is gone |
| `a_write_that_failed_for_lack_of_room` | Likewise. It now hangs the disk at each of 60 steps, and demands a refusal, or else that the write survives a power loss |
| `a_restarted_writer_can_read_everything` | It no longer demands that there is no copy: in-flight writes that a restarted node lacks now go into one. It reads the sale back on the peer |
| `a_cut_alone_leaves_no_doubt_copy` | Its old story had a restart, and now does leave one (`m5`). It has only the cut |
| `the_only_node_with_clients` | The node with the write in flight is first made the leader, since only that saves a write before it has crossed the link |
| `a_damaged_block_is_not_replaced` | The resync is paused, or the peer's replica would repair the block, which a new test demands |
| `a_disk_with_no_room_for_reserved_space` | The full node's writes must now succeed through its peer. It is in `guests.rs` |
| `resolve_refuses_while_either_disk_is_full`, `resolve_finds_out`, `a_dry_run_foresees` | The disk fills before the replica is fetched, and the pair gets a second to find that out. With whole replicas `resolve` needs no slots: see `a_disk_that_fills_once` |
| `a_dry_run_foresees` | On the full node the comparison itself now gives the refusal, since that disk cannot take the peer's marks. So `diff` works only on the other node, where it worked on both |
| `a_backup_from_a_resync_whose_source` | A merge with an old disk must now be refused. Its 40 flaps have writes, or they would begin no generation |
| `a_resolve_is_in_the_outbox`, `a_release_is_in_the_outbox` | Nothing is undone any more, and a replica is not counted as a copy. The first also tries merges |
| `a_pair_comes_to_rest_when_a_copy_is_released` | The copy is on its way to a new disk, since `resolve` moves none |

## Retold

| Was | Is |
|---|---|
| `an_adoption_that_only_one_node_made` | `a_resync_and_its_switch`, `m4` |
| `a_resolve_that_only_one_node_adopted`, `a_resolve_that_was_undone` | `a_winner_that_missed_the_decision`, `if_both_write_before_it_does` |
| `an_old_disk_whose_adoption_is_undone` | `a_disk_that_a_meeting_showed_to_be_old` |
| `a_target_that_nobody_used`, `a_write_on_that_image_forks` | `a_cut_in_a_resync_leaves`, `a_write_on_that_volume` |
| `a_target_that_a_client_has_used`, `a_request_for_a_missing_block_waits` | `f5`, `a_connection_that_has_read_newer_data`, `so_does_one_that_asks_for_nothing` |
| `reading_what_the_image_also_holds` | `one_that_has_read_only_what_the_volume_also_holds` |
| `a_missing_block_is_fetched`, `a_fetch_can_overtake` | `nobody_reads_old_data`, `a_partial_write_lands`, `a_read_through_the_peer_can_overtake` |
| `a_block_that_was_only_in_flight_comes_from_the_longer_log` | `a_write_that_only_one_disk_had` |
| `a_node_in_the_middle_of_a_merge` | `resolve_waits_until_both_versions_are_whole`, `a_merge_and_both_its_switches` |
| `after_a_resolve_both_nodes_show_the_same_total` | `both_nodes_show_how_much`, `with_whole_replicas` |
| `a_winner_that_cannot_be_made_whole`, `an_old_disk_that_lacks_a_block` | `a_target_that_was_cut_off_can_win`, `an_old_disk_that_lacks_a_block_since_trimmed_can_win`: no force is needed |
| `a_merge_that_cannot_have`, `a_forced_merge`, `a_merge_that_would_need_force` | `a_merge_after_a_crash_in_a_resync`, `a_sale_under_a_write_that_only_the_replica_had` |
| `a_merge_with_an_old_disk_keeps_a_trim` | `an_old_disk_that_wins_leaves_a_trim`: the merge is refused, and the trim is in the copy |
| `a_rollback_that_passes_for_a_crash` and its three variants | The sales must be in an ordinary copy or the volume, on both nodes, where a doubt copy on one would do |
| `a_last_sale_stays_in_the_volume` | `the_last_sales_stay_in_the_volume`: both do, and the pair is diverged |
| `a_writer_that_keeps_crashing`, `a_fork_that_gives_up_only_blocks_in_flight` | All 16 lost writes are kept, where 8 were. The second is `so_does_one_that_meets_its_peer_and_is_cut_off`, and demands a copy |
| `a_revert_keeps_a_copy`, `a_revert_of_many_lone_writes` | `a_replica_is_kept_even_if`, `such_a_copy_counts_only` |
| `an_operator_can_revert`, `a_revert_that_was_answered`, `a_revert_on_a_hung_disk`, `a_revert_is_in_the_outbox` | `a_partial_replica_is_promoted`, `a_promote_on_a_hung_disk`, `a_promote_is_in_the_outbox` |
| `a_revert_past_the_nodes_own_sale` (two tests) | `if_its_source_comes_back_after_all` |
| `an_unanswered_trim`, `a_trim_that_revert_undid` | `an_unanswered_trim_in_the_replica`, `a_trim_of_a_block_that_had_not_arrived` |
| `an_incomplete_node_does_not_fill` | `a_node_that_is_behind_fills_an_empty_one`, `a_disk_that_is_half_filled` |
| `a_backup_from_a_resync_that_ended` | `a_backup_from_a_resync_needs_no_operator_once_a_merge` |
| `a_block_of_a_copy_that_its_holder_once_failed_to_read` | `a_block_that_its_holder_once_failed_to_read`: the read that fails is for the replica |
| `a_full_disk_refuses_writes` | `a_full_disk_refuses_writes_alone`: with the link it serves through its peer |
| `a_side_that_was_quiet`, `a_peek_never_waits` | Renamed. A node's own volume can now always be peeked at |

## Deleted

- `a_sale_is_kept_if_both_nodes_revert`, `a_sale_that_such_a_trim_overtook`, `a_block_that_force_gave_up` and `but_the_other_blocks_that_it_was_owed` need a volume
  that goes back, twice. Without `revert` they are the two stories about trims, and `a_merge_after_a_crash_in_a_resync`.
- `blocks_that_were_in_flight_are_resynced_first` kept holes out of the target's volume, which no longer has any (`f5`).

## What the stories found

- `overwriting_for_ever_does_not_grow_the_files` failed, at 104 blocks after 500 writes and 114 after 5,500. The notes now grow by 16 KiB before they are rewritten, and a checkpoint's
  reserved space had no room for them. The store reserves that now, and the test is unchanged.
- `s10` did not end in five minutes, since the oracle's audit of a disk was cubic in the number of writes. The audit was changed, and not the test.
- A write that a guest had forwarded could be refused as overtaken by itself (`one_client_that_goes`), and `Peek` of a node that is behind showed its peer's block. Both are fixed.
- The two `f4` tests run without the oracle, which would object to the lying node. Each checks that its lie was believed, and both fail if the switch skips its own checks.
