# Full disks, former replicas and holes

## Removed with the giving up

[A full disk now keeps its copies and its replica.](../a-full-disk-keeps-its-copies.md) 34 tests went with the old behaviour.

**That a replica is given up, and how the peer reads it first.** The three `no_sale_fails_beside_*` were expected to fail (K37).
Now `without_the_link_the_replica_stays`, `a_block_outlasts_rot_beside_a_full_disk` and `two_disks_that_a_divergence_has_filled` demand that it stays, and `with_room_for_two_volumes_no_sale_fails` that sales go on with enough room.

- `a_replica_that_did_fit_is_given_up_before_a_sale_fails`
- `an_unreadable_block_is_mended_before_a_replica_is_given_up`
- `a_peer_that_is_slow_to_read_costs_errors_only_until_it_has`
- `the_peers_reading_outlasts_a_lost_link`
- `the_reading_starts_afresh_after_a_long_break`
- `the_reading_starts_afresh_after_breaks_that_are_long_together`
- `no_sale_fails_beside_a_replica_whose_source_is_slow_to_meet`
- `no_sale_fails_while_a_large_replica_is_read`
- `no_sale_fails_beside_a_replica_whose_source_stays_slow`
- `no_sale_fails_beside_a_replica_whose_source_stalls`
- `a_block_that_rots_while_sales_use_up_the_reserve_is_mended_before_the_replica_goes`
- `the_reading_starts_afresh_if_the_peer_has_found_a_hole`
- `the_reading_starts_afresh_if_the_peers_files_are_copies`
- `a_replica_is_given_up_before_a_sale_fails`
- `a_replica_is_given_up_however_the_journal_stands_when_the_disk_fills`
- `a_node_that_gave_up_its_replica_knows_what_is_lost_if_the_peers_disk_dies`
- `one_sale_costs_a_full_disk_only_a_part_of_its_replica`

**That a copy shrinks, and when it must not.** `a_waiting_copy_stops_no_sale` was expected to fail (K9).
Now `two_full_disks_both_keep_the_whole_copy`, `two_full_disks_have_a_way_out`, `a_copy_outlasts_a_full_disk_and_a_dead_one` and, on real disks, `two_full_disks_keep_their_copy` demand that both keep all of it.

- `a_full_disk_gives_up_a_copys_surroundings_but_never_the_losers_blocks`
- `of_two_full_disks_one_keeps_the_whole_copy`
- `a_waiting_copy_stops_no_sale_in_a_cut`
- `one_node_keeps_the_whole_copy_if_either_is_rolled_back_in_a_cut`
- `the_room_that_a_copy_gives_up_serves_sales_without_a_pause`
- `what_a_copy_gives_up_after_its_keeper_has_died_is_a_loss_and_fails_verify`
- `a_shrunk_copy_gives_up_no_more_once_its_keepers_disk_is_known_to_be_out`
- `a_shrunk_copy_gives_up_no_more_once_there_is_room`
- `a_copy_gives_up_no_block_that_has_rotted_unread_on_its_linked_keeper`
- `a_copy_makes_room_for_a_resync_but_only_as_much_as_helps`
- `a_copy_that_differs_everywhere_gives_way_a_slice_at_a_time`

**What becomes of a shrunk copy.** That code stays, for copies that 0.3.0 has shrunk, but the simulator can no longer make one.
`copies_that_release_0_3_0_has_shrunk` starts from that release's own files. It checks that they grow back, share their blocks and pass `verify`.
`a_shrunk_copy_counts_as_on_one_disk` adds the count, the advice and a crash, and `what_a_shrunk_copy_still_lacks` the loss of the other disk.
**It is weaker:** nothing now checks the refused leave, a promotion of such a copy, rot on its keeper, or this node's answer to a peer of 0.3.0 that is shrinking its own.

- `the_node_that_has_kept_those_surroundings_gets_no_leave_to_give_up_its_disk`
- `what_a_copy_gave_up_counts_as_on_one_disk_until_there_is_room_to_fetch_it_again`
- `to_ask_a_new_disk_for_them_in_vain_is_a_loss_but_no_bar_to_a_promotion`
- `a_block_that_one_node_gave_up_and_the_other_cannot_read_raises_the_alarm`
- `copies_share_their_blocks_again_when_they_grow_back`
- `while_they_come_back_the_advice_is_to_try_the_other_node`

## Planted bugs that were removed

`replica-given-up-without-proof`, `copy-shrunk-without-proof` and `absent-replica-given-up` were planted in code that is gone.

## Adapted

| Test | Change |
|---|---|
| `a_full_disk_gets_room_from_an_export_and_a_copy_*` | It has no copy, and only the export gives room. Its name says so |
| `an_old_copys_map_is_shown_*` | It no longer demands the notice that the copy has shrunk |
| `a_disk_that_fills_once_both_versions_are_whole_costs_no_sale` | It finds the first sale without room by its error. `resolve` must now succeed on the full disk, where it had to be refused |
| `a_block_outlasts_rot_after_a_full_disk_has_given_it_up`, `a_copy_outlasts_a_full_disk_and_a_dead_one` | They were expected to fail, and pass. The first is now `a_block_outlasts_rot_beside_a_full_disk` |
| `without_the_link_the_replica_stays` | It no longer looks for a notice that does not exist |
| The drill's check 50 | Stricter: both nodes must have all of the copy, and before either disk has room again |
| The oracle | Stricter: a full disk excuses no hole in a copy, in a read or in `verify`, and no write that has left a replica |

Two new tests were mended after they failed with the short patience. `two_full_disks_have_a_way_out` now sells again after the power loss, since a node
that has found room at its start is not full, and needs the link for a `release`. `the_older_sale_outlasts_another_power_loss` looked before the node's first turn.

## With former replicas (U5)

| Test | Change |
|---|---|
| `a_half_fetched_replica_goes_on_as_the_copy` | It was expected to fail, and passes |
| `a_promote_during_a_paused_resync_keeps_the_partial_replica_*` | It demanded the partial copy on both nodes for good. It now demands it on its own node until the whole copy has arrived, and none after |
| `what_had_arrived_of_that_copy_outlasts_*` | It takes the partial version's name once the other disk is gone, since it is not listed before |
| The oracle | A former replica may leave the list without a release, and must by `connected`. Its reads are judged as a copy's, and each audit of a disk still demands every write that it had |

## With copies under holes (K17, T5)

| Test | Change |
|---|---|
| `a_torn_sector_costs_no_older_sale_if_the_memo_is_lost` | It demanded the older block in the volume, which no system can give, and was expected to fail. It demands EIO and that block in a copy, on both nodes. The oracle is told of the sector |
| `holes_that_last_are_read_ever_more_seldom` | Its three blocks are trimmed first, so that no copy is written to the disk that fails all reads. Its limit and times are the same |
| The oracle | Such a copy needs damage or a failed read as its cause, at any earlier time of the run |
