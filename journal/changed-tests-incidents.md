# Tests with real processes that the rebuild changed

All are in `crates/twinvol/tests/incidents`. The changes await an independent check.

## Stories whose mechanism is gone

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

## Expectations that the design changes

| Test | Change |
|---|---|
| `a_disk_that_fails…` (renamed), `a_node_whose_files_have_holes…` | The node's own clients must now be served, where they had to get errors |
| `a_full_disk_gives_enospc…` | The link is cut first, since writes would otherwise go on through the peer. `a_peer_whose_disk_is_full…` now checks that they do |
| `a_loser_too_full…` | The disk fills before the replica is fetched, and `resolve` must refuse until there is room |
| `a_divergence_is_held…`, `a_node_restarted_while_separated…` | No longer assert that no bytes cross the link. Both volumes are still read back, the second after the replicas are whole |
| `a_crash_of_both_nodes_right_after_a_resolve…` | The resync is not paused: `resolve` would refuse, and nothing moves after it |
| `a_damaged_block_is_eio…` | A diverged node repairs from the replica, so the block is damaged there too. The peer's other version must still not be served |
| `a_backup_from_a_resync_whose_source_then_died…` | Reads the newest copy, since the partial replica is now an older one |
| `a_backup_from_beyond_the_history…` (renamed) | It is now only beyond the 32 generations that `status` shows. Going beyond 4,096 is left to the simulator |
| `forty_flaps…`, `flapping_does_not_grow…` (renamed) | The bound of 32 could no longer fail. The first now allows three remembered generations for each flap |
| `both_logs_tell_the_story…`, `events_give…`, `status_and_health…`, `an_export_on_the_target…`, `commands_that_make_no_sense…` | The new acts, findings, commands and words |
| `kills_in_the_middle_of_decisions…` | A stopped node also lists its replica, which is in no log. At most one is allowed, and it must be the peer's |
| `the_endangered_come_first…`, `a_real_prometheus…`, both in `pages.rs` | The resync is paused *before* the divergence, to keep data on one disk. Each side's version of a block counts, so 25 blocks became 40, and 130 became 240. A resync is shown before `resolve`, or from a one-sided split |
| `a_nodes_page_follows…` | After `resolve` the loser's branch is in the table of copies, and no longer in the graph. **No browser test now draws a dashed edge** |

## New tests that were wrong as first written

| Test | What was wrong | Now |
|---|---|---|
| `writes_…_half_done…` | They waited for `client_writes_total`, which counts replies. So the writes were acknowledged alone before the pause | A later read on each connection shows that they were taken. That found a real bug, in a pause just shorter than the link timeout |
| `a_sale_just_before…`, `a_write_in_flight_at…` | A follower forwards its writes, so the one in flight never reached its disk | The node that crashes is first made to lead |
| `status_the_metrics_and_the_page…` | It expected 768 of `a`'s blocks on one disk. But `b` had overwritten its copy of 512 more. It also guessed the page's words | 1,280, and each size must stand by its node's name or label |
| `a_node_whose_disk_fails_with_sales…` | It waited for a rule that nothing promises | It waits until the peer says `behind`. The reads are the same |

`writes_that_wait_in_the_socket…` failed over TCP, because a fresh write just after the late ones got EIO. I took that for
unavoidable, and added a pause to the test. It was a bug in the daemon, which is fixed, and the pause is gone.

Unmounting a test's disk now tries for 10 s, because the kernel closes io_uring's files a little after their process ends.
