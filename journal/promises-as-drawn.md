# The promises as they were drawn, and what each fix cost

This is the list as of 310ae4ea. [The present list](../testing/promises.md) has the same numbers, with each fix folded into its promise's sentence, and the limits
that remain are in [the guarantees](../docs/guarantees.md). Compare the two to see that no promise has been dropped or weakened.

The 104 rows were drawn at commit fd06d48 from the requirements, the README, `docs/`, the command help and the man pages, without reading the
implementation. Their wording is frozen: no row is dropped or weakened, and a later change to a document does not change one.
**B rows outrank G and O rows:** a limit that a document admits is still a failure of any B row that it contradicts.

- **Now** is empty if the row stands as it is. Otherwise it has the wording that a fix has given it, with the bug and the cost, or the open bug that still breaks it. [The journal](bugs) has a file for each bug.
- **Check** begins with the checks on real processes under load: a number is a promise of the drill, and a D-number one of the database drill ([how they check](../testing/drill/PROMISES.md)).
  Where those leave cases out, the start of some tests' names follows, for `cargo test --workspace NAME`. Those marked † use real processes, and the others are simulated or unit tests. What has no test is said so.
  [The latest results](promise-check.md) say what the checks found.

A write is *acknowledged* once its NBD reply says success. *Lost* means in neither a volume nor an unreleased copy. *Alone* means without a link to the peer.

## B: the requirements

| | Promise | Now | Source | Check |
|---|---|---|---|---|
| B1 | Through a link failure the volume stays writable on both servers, wherever the cut falls. | **Open:** a node leaves a link or a peer that is slow, but a link that loses packets, or is narrow one way and busy the other, can still slow sales while both nodes write ([H3](bugs/H03-a-slow-peer-holds-sales.md)) | Opening sentence; "cannot stop selling" | 10, 11, D8. `a_silent_cut_does_not_stop_sales`†; `a_cut_in_one_direction`†; `one_read_on_the_target_before_the_cut`†; `a_node_restarts_and_sells_while_its_address`†; `a_node_goes_on_alone_beside_a_narrow_link` |
| B2 | A split is detected, and each node says so. | | Opening sentence | 17, 26, 27 |
| B3 | Reconciliation never silently discards anything that either side wrote: each acknowledged write ends in the volume or a listed copy, or its loss is reported. | See X1, X3, X5 and X9. | Opening sentence | 12, 22, 33 to 35, 43, 49 to 51, D1, D10. `every_ticket_sold_on_either_side`†; `a_loss_is_reported_however`; `as_many_sales_outlast_a_restart`; `schedules_full_of_restores_keep_every_promise` |
| B4 | No sale is ever missing because a resync went the wrong way. | | "An auditor must never find..." | 12, 19, 34, D2 |
| B5 | Each node keeps a history of generations and a persistent record of changed blocks, and these alone, with no quorum or witness, decide who is ahead or whether both wrote. | | Design paragraph | 13, 16, 17, 19 |
| B6 | A pair mirrors a 4 TB volume at 15,000 writes of 4 KB a second. | Each batch of replies waits for a sync of the memo too. [benchmark.md](../docs/benchmark.md) has the figures | The user | No test. `make bench` measures it |
| B7 | After a split, even of 18 million blocks a side, a resync copies only the changed regions. | | Failure at scale 1 | 15, at small sizes. `only_the_changed_blocks_cross_the_link`†. At 18 million blocks there is no test, only `make bench PART=full` |
| B8 | A resync runs while new writes continue. | | Failure at scale 1 | 14, 40 |
| B9 | A resync survives a crash half way through. | | Failure at scale 1 | 14, 15, 30 |
| B10 | Histories stay bounded through any number of flaps. | | Failure at scale 2 | 28, with too few flaps. `s10_ten_thousand_flaps`; `a_divergence_outlasts_two_thousand_flaps`; `the_nodes_still_meet_when_a_generation_has_taken_over_very_many_parents`; `flapping_does_not_grow`† |
| B11 | Histories stay correct through 40 flaps in ten minutes: one writer never diverges, and two always do. | **Cost:** the first writes through the peer, after a disk has gone out, are sent twice ([N54](bugs/N54-a-guests-unanswered-write.md)) | Failure at scale 2 | 17, 19 |
| B12 | 300 simultaneous resyncs do not starve foreground writes. | See X21 | Failure at scale 2 | `resyncs_keep_to_one_cap_together`†; `a_resync_keeps_less_under_way`. At 300 pairs there is no test, only `make storm` |
| B13 | Marks are batched, so that they do not halve the write speed. | | Failure at scale 3 | `a_lone_write_with_its_mark`; `writes_that_arrive_together_share_a_sync`. The speed has no test, only `make bench` |
| B14 | After a power loss the marks never under-report the changed blocks. | | Failure at scale 3 | 13, 16 |
| B15 | While connected, a write is acknowledged only once it is on both nodes' disks. | | Promise 1 | 1, 2, 7, 27 |
| B16 | While separated, a write is acknowledged once it is on the local disk and marked. | | Promise 2 | 4, 10, 16 |
| B17 | A read on a node returns that node's latest acknowledged write. | See X3 and X5 | Promise 2 | 3. `each_side_of_a_cut_reads_its_own`†; `a_data_disk_that_goes_back_by_one_lone_sale_is_a_loss`†; `a_node_whose_memo_fails_with_its_data`† |
| B18 | If only one side wrote during a split, the other is brought level automatically, with no acknowledged write lost. | See X9 and X15 | Promise 3 | 12, 14, 19, 45 |
| B19 | If both sides wrote, no automatic resync overwrites either version. | | Promise 4 | 17, 18 |
| B20 | The losing side's changed blocks stay readable as a divergence copy until an operator releases them. | | Promise 4 | 22 to 24 |
| B21 | A node that restarts while separated still knows it, and mirrors nothing until reconciliation decides the direction. | | Promise 5 | 26 |
| B22 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | See also X2 | Robustness 1 | 5, 6, 8, 11, 37 to 39. `a_node_that_wakes_from_a_suspend`†; `a_write_that_a_short_hang_held_up`; `no_fault_at_any_step_of_a_meeting` |
| B23 | A node that comes back with an old or empty disk catches up before it answers. | That is so too beside a peer that stays away from it for being slow ([N34](bugs/N34-a-start-beside-a-resting-peer.md)). See also X2, X3 and X5 | Robustness 2 | 9, 39, 53, D11. `the_memo_finds_out_a_rollback_of_the_data_alone`†; `a_backup_that_is_copied_over_the_old_files`†; `after_both_disks_are_restored_the_advice`†; `a_machine_that_has_gone_back_to_its_lone_writes` |
| B24 | Data that was confirmed as saved is never lost. | See also X1, X3 and X5 | Robustness 3 | 12, 22, 33 to 37, 40, 49 to 54, D1. `killing_both_nodes_under_load`†; `a_switch_does_not_drop_the_only_good_instance`; `a_damaged_block_of_metadata`†; `damage_to_the_last_commit_costs`† |

## G: guarantees.md and the README

| | Promise | Now | Source | Check |
|---|---|---|---|---|
| G1 | What a node fetches goes into its replica, and its volume changes only by its own clients' writes or by a switch, in one step, which is never undone. | | Rules 1, 2 | 8, 21, 33, 38 |
| G2 | A volume never has holes: a node can read all of it without its peer. | **Changed:** a volume has no holes, unless neither disk can read a block. A switch waits 20 s for such blocks, which are asked for again and count as on one disk ([L1](bugs/L01-holes-from-passing-read-errors.md)). **Cost:** a resync or `resolve` that meets real damage takes 20 s longer, and a read error that outlasts the wait leaves a hole until the peer can read the block | Rule 3 | 11, 49. `a_switch_waits_for_the_holes_of_its_replica`; `holes_count_as_on_one_disk` |
| G3 | A version that is left becomes a copy unless the node itself proves that the new one has all its writes, and only `release` removes a copy. | | Rule 4 | 22, 24, 33, 46. `f4_a_node_that_knows`; `f4_nor_does_one` |
| G4 | Connected, both nodes apply writes in one order, and a read on either returns the latest acknowledged write, or a newer one that is durable on both. | | Promise 1 | 1, 7, 13 |
| G5 | A write is atomic for each 4 KiB block, and trim reads back as zeros. | **Changed:** a long trim is done in pieces ([H5](bugs/H05-long-turns.md)). **Cost:** one that fails may have been done in part, and one whose volume loses a `resolve` begins again ([N32](bugs/N32-a-long-trim-loses-a-decision.md)) | Promise 1 | 3, 6 |
| G6 | While resyncing or diverged, new writes are on both disks before their reply, and `status` counts the older ones that are on one disk only. | | Promise 1 | 16, 40 |
| G7 | A node stops saying `connected` before it acknowledges a write alone, and its peer stops within the link timeout. | **Stronger:** its peer also stops before that write is acknowledged, on any link ([N22](bugs/N22-connected-just-after-a-cut.md)). **Cost:** when a peer is killed or the link is reset, two writers wait for up to 0.7 s, where it was 0.2 s. A node now also leaves a peer that is slow or too distant, so a pair that would have limped on writes to one disk ([H3](bugs/H03-a-slow-peer-holds-sales.md)) | Promise 1 | 27, for the first half. `a_silent_cut_does_not_stop_sales`†; `a_node_that_says_connected_has_every_acknowledged_write`; `a_node_behind_a_link_that_is_backed_up` |
| G8 | If lone writes go with their disk, both nodes report the loss, and the writes come back if that disk does, or a backup that has them. | | Promise 2; README | 35, 43, D10. `writes_made_alone_in_a_cut_are_a_loss`†; `an_original_disk_that_replaces_its_backup_brings`†; `writes_that_come_back_after_an_accept` |
| G9 | Only changed and in-flight blocks are sent, and after a crash or a cut the resync goes on where it stopped. | | Promise 3 | 15 |
| G10 | Diverged, both nodes stay writable and each fetches the other's version. Once `status` shows nothing on one disk only, either disk can die without costing a write. | | Promise 4; README | 14, 40, 47 |
| G11 | The survivor lists the dead node's version as a copy, marked partial if it is, and `promote` makes it the volume and keeps the old volume as a copy. | **Changed:** a block that never arrived cannot be read in a partial copy ([R10](bugs/R10-wrong-answers-after-a-restore.md)). **Cost:** its export needs `--zero-unreadable` | Promise 4 | 33 |
| G12 | After `resolve` the loser's whole volume is a copy on both nodes, with a map of the blocks that it wrote. | After a `promote` or a restore, the map has the blocks in which the two versions differ | Promise 4 | 22, 23. `a_copy_is_read_only_maps`†; `nbdinfo_and_qemu_show_exactly`† |
| G13 | `resolve` waits until both versions are whole and then moves no data. If the link fails, the loser has switched or not, and the winner learns which. | | Promise 4 | 21, 42 |
| G14 | `--merge` keeps both sides' blocks, copies any overlap, and is refused with a restored backup, or on an exclusive volume without `--force`. | | Promise 4 | 21, D12. `a_merge_keeps_both_sides_and_copies_only`†; `two_versions_of_one_file_system_are_merged_only_by_force`†; `an_old_disk_that_wins_leaves` |
| G15 | `auto_merge` is never the default, needs both nodes, and acts only if nothing overlaps. | | Promise 4 | 36, without overlap. `a_volume_merges_by_itself_only_if`; `a_volume_that_opts_in_merges`† |
| G16 | A copy that is on one disk only is counted so by `status`, and reaches the other node once the pair is level. | **Stronger:** it is also fetched while the pair is diverged ([L16](bugs/L16-a-copy-made-while-diverged.md)). **Cost:** room on the other node, though never its reserve | Promise 4 | 47 |
| G17 | A `release` that fails half way is finished at the next meeting, and no backup brings back any of the last 256 released copies. | A backup from the divergence itself keeps that version if the copy was not whole, or if both data disks have gone back | Promise 4 | 24, 32. `a_backup_brings_back_neither`†; `release_needs_the_link_and_an_interrupted_one`. No test reaches 256 |
| G18 | A `resolve` that is still waiting can be withdrawn, by Ctrl-C, a hang-up or `--withdraw` on either node, and then never takes effect. | | Promise 4; runbook | `a_waiting_resolve_is_withdrawn`†; `a_withdrawal_at_any_step`; `a_withdrawal_on_the_other_node_catches`. No test hangs up a terminal |
| G19 | A node that starts or wakes holds requests for up to 2 s, and answers with the newest data if it finds its peer, and otherwise as `separated`. | **Stronger:** a suspend counts as a pause ([L13](bugs/L13-suspend.md)). | Promise 5 | 9, 26 |
| G20 | With the link up, clients of a node that is behind or empty never read old data, and their writes go to both disks. | **Cost:** reads wait while the nodes meet ([N103](bugs/N103-an-old-read-in-a-meeting.md)) | A node that is behind | 39, 40 |
| G21 | If cut before the switch, that node serves its old volume with its own clients' writes, and says that it is behind. | | A node that is behind | 8 |
| G22 | No connection sees an acknowledged write go away, and a node closes all its connections when writes that its clients were told of are lost. | **Stronger:** a connection that has read a write in flight is closed if that write must leave the volume ([R10](bugs/R10-wrong-answers-after-a-restore.md)). **Cost:** after an ordinary crash, that closes a connection which had seen no sale go | A node that is behind | 38, without restores. `a_connection_that_has_read_newer_data`; `a_connection_that_has_read_such_a_write`; `schedules_full_of_restores_keep_every_promise` |
| G23 | A volume is exclusive from the moment that it holds a single-host file system, a partition table, LVM or LUKS. | That is so too on a new server that gets its disk ([N127](bugs/N127-a-volume-on-rebuilt-servers-is-shared.md)) | Who may write | D5, for ext4. `xfs_makes_the_volume`†; `btrfs_makes_the_volume`†; `fat_makes_the_volume`†; `a_gpt_makes_the_volume`†; `an_mbr_makes_the_volume`†; `lvm_makes_the_volume`†; `luks_makes_the_volume`† |
| G24 | While linked and not diverged, only one node has holders; the other refuses an opening within 10 s, with the reason. Separated or diverged, both take holders. | | Who may write | D5, D8, D15 |
| G25 | `NAME.ro` always opens and cannot write, and neither it nor listing takes the hold. | | Who may write | D5. `the_read_only_export_always_opens`†; `listing_and_asking_about_exports`† |
| G26 | A node that is behind gets the hold only once level, if linked; one whose disk is out, empty or outdated gets it and serves through its peer. | | Who may write | D8, D15 |
| G27 | The hold outlasts a restart and a new data disk, and ends at a clean disconnect, the death of its process, `hold_grace`, or an operator's command. | **Limit:** a remote holder that has reconnected and only read cannot be told from a probe, so its disconnect does not end the hold at once ([N53](bugs/N53-a-reconnected-holders-disconnect.md)) | Who may write | D6, D8, D14 |
| G28 | A holder that went uncleanly, or was closed, is fenced once the other node has written, until an operator allows it or its process ends. A fence that would stop the next mount is a warning. | **Stronger:** a holder may write only while the volume has gained nothing, since it opened, that it did not write itself ([L4](bugs/L04-empty-under-a-holder.md) to [L8](bugs/L08-away-when-the-volume-turns-exclusive.md)). **Cost:** a client that reconnects to a lone node, or was away as the volume turned exclusive, may be fenced without need. A host that held the volume when its server was destroyed needs `hold --unfence`, even for a new mount | Who may write | 51; D7, on Unix sockets. `a_qemu_on_another_host_is_known`†; `a_client_with_a_certificate_is_fenced`; `an_nbd_client_that_persists`† |
| G29 | An exclusive volume never changes under its holder. | | Who may write; README | 51, D2, D12. `a_resync_does_not_change_the_volume_under`; `empty_fences_the_holder`; `a_holder_that_opened_after_an_accept`; `schedules_on_an_exclusive_volume_keep_every_promise` |
| G30 | A node says that it is current only while it is linked to its peer. | | What a node knows | 26, D9 |
| G31 | A node whose volume lacks a write that its memo names serves nothing alone, unless an operator runs `accept`. | | What a node knows | 9, D11 |
| G32 | If both disks are in and no whole version has such a write, or a listed copy, there is a loss: it is in the audit log, and health is critical until a disk brings it back or an operator accepts it. | **Cost:** as under X9 | What a node knows; README | 43, D10, D13. `a_day_of_mirrored_sales`†; `a_loss_that_nobody_has_accepted_outlasts`†; `a_new_server_shows_and_logs` |
| G33 | No loss is reported unless there may be one. | A write waits for both nodes' memos, so a standby's memo does not pass for a backup ([N35](bugs/N35-a-false-loss-after-a-data-restore.md)) | What a node knows | 44, D10. The simulator's `sound_memos.rs` |
| G34 | A node that starts without its peer is critical until it has met the peer or an operator runs `accept`. | **Stronger:** from the first moment ([L22](bugs/L22-false-comfort.md)). **Cost:** every start is critical until the peer has been met | What a node knows | D9 |
| G35 | A node that was down when its peer went, and finds that its peer's whole machine is new, reports a loss of unknown size. | **Stronger:** also if that machine was restored, and lacks writes that the two had ([N10](bugs/N10-a-restored-server-beside-a-node-that-was-down.md)). **Cost:** an `accept`, even if nothing was lost | What a node knows | `replacing_the_disk_that_may_have_had`†; `a_new_machine_is_a_possible_loss_until_it_is_accepted`; `a_restored_server_beside_a_node` |
| G36 | Two nodes that have had a volume form no blank pair without `accept`. | **Stronger:** it takes `accept --blank`, which is refused beside a linked peer that has data ([L9](bugs/L09-blank-volume-beside-a-peer.md)). **Cost:** scripts need the flag | What a node knows | 53, D11. `two_empty_data_directories`† |
| G37 | The memo follows the writes within a second, and the first lone write waits for it for at most 10 ms, beyond which health warns. | **Changed:** every reply waits until the memo durably names its write. If the memo's disk fails, or takes over half a second, writes to a working data disk go on and health warns ([R2](bugs/R02-the-memos-second.md)). **Cost:** one more sync for each batch of replies, and a memo that hangs holds writes up once for 500 ms in place of 10 | What a node knows | 9, 43. `a_late_memo_holds_up_one_sale`; `a_data_disk_that_goes_back_by_one_lone_sale_is_a_loss`†; `a_memo_on_a_disk_that`† |
| G38 | A write never lands on top of a newer one because its node stood still, whether or not its client still waits. | **Cost:** over TCP, a write that meets another connection's may wait for its client's acknowledgement ([N97](bugs/N97-a-dead-tcp-client-passes-for-alive.md)), and fails needlessly if it needs a fifth ([N139](bugs/N139-a-tcp-client-can-be-asked-only-four-times.md), open) | Writes that nobody waits for | 37, without short cuts or TCP. `writes_abandoned_in_a_cut_too_short`†; `writes_that_wait_in_the_socket`†; `the_tcp_backlog_of_a_client`†; `the_write_of_a_tcp_client_whose_host_died`†; `a_write_that_a_short_hang_held_up`; `a_write_that_sat_through_a_suspend`† |
| G39 | A disk that fails, hangs for 5 s or is full makes its node `failed`; with the link up and all its writes on the peer, its clients see no error and no reconnect, also across `attach`. | **Narrowed:** that holds for writes only while the node can save its memo. If the memo is on the disk that failed, reads go on through the peer and writes get EIO ([L12](bugs/L12-memo-on-the-failed-disk.md)). **Cost:** a node with one disk stops selling when that fails. It used to go on, and could later read older data than it had acknowledged | Disks; README | 41. `clients_see_nothing_of_a_disk`†; `a_node_whose_memo_fails_with_its_data`† |
| G40 | Otherwise its clients get errors, not silence or old data; with the link up, `accept` lets it serve through its peer. | A disk that only hangs, with or without its memo, first has `last_disk_timeout` to come back. **Cost:** on one that never does, each request takes that long to fail | Disks | 11. `a_sale_waits_for_the_last_disk`†; `a_long_stall_of_the_last_disk`; `a_node_whose_disk_fails_with_sales_that_the_peer_lacks`†; `a_disk_that_hangs_with_no_peer_in_reach`†; `accept_lets_a_node` |
| G41 | A disk that missed writes made through the peer is outdated, also after a restart. | | Disks | 3, 9 |
| G42 | An empty disk answers nothing until its node has met the peer, and is never copied over a full one. | | Disks; guide | 9, D11 |
| G43 | An old disk is recognised by the memo or at the meeting, is brought level by hashes, and until then serves nothing alone and is nobody's source, unless accepted. | **Changed:** a backup from a cut in which its node had written alone needs a `resolve` if the digests of those writes are no longer kept, as after 4,096 more ([R9](bugs/R09-reused-write-numbers.md)), and a `chown` of a stopped node's files counts as a restore ([R8](bugs/R08-copied-over-the-old-files.md)). **Cost:** in both cases the node may serve nothing until an operator acts | Disks | 9, 34, 35, 55. `a_backup_that_is_copied_over_the_old_files`†; `after_both_disks_are_restored_the_advice`†; `a_spare_disk_that_was_used_later`† |
| G44 | If an old disk holds writes that the peer lacks, or is older than the 4,096 generations remembered, nothing is overwritten and an operator decides. | | Disks | 34, 35, 55. `a_backup_from_beyond_the_history_is_left` |
| G45 | Writes in flight that must be dropped go into a copy that is listed and logged, raises no alarm, and stays until `release`. | **Changed:** the copy is on both nodes, and is watched like any other. Health warns once there are 384 ([R3](bugs/R03-copies-of-writes-in-flight.md)). **Cost:** from 512 on `auto_merge` stops, and a disk that goes before such a copy is mirrored raises a loss | Disks | 46 |
| G46 | A clone of a node's directory is refused as that node's peer. | | Disks | `a_clone_of_a_nodes_directory`† |
| G47 | Flipped bits in data are never served, and are repaired from the peer on a read, by `verify` or by the scrub; a block that neither disk can read gives EIO, is reported as lost, and holds up nothing else. | **Changed:** such a block holds up a switch for 20 s, and `empty` and the giving up of a replica for as long as it lasts ([L1](bugs/L01-holes-from-passing-read-errors.md)). `verify` also reads the copies ([N11](bugs/N11-verify-skips-the-copies.md)). A store that lacks over 16 MiB of its data does not start ([R7](bugs/R07-unfinished-copy.md)). **Cost:** that time; and the node beside such a block fails writes on a full disk sooner than give up its replica | Disks | 5, 29, 49. `the_scrub_repairs_a_flipped_bit`†; `verify_repairs_a_copy`; `a_damaged_block_is_eio`†; `rotten_blocks_on_the_source`† |
| G48 | Flipped bits in the log or a checkpoint stop the node from starting, and either superblock is enough. | **Changed:** damage within one 4 KiB block of a frame is mended at the start, and reported. More still stops the node ([L14](bugs/L14-damaged-metadata.md)). **Cost:** store format 4, with no upgrade in place, and one more block for each commit. See also X19 | Disks | 49. `a_flipped_bit_in_any_page_of_metadata`†; `a_damaged_block_of_metadata`†; `a_damaged_block_of_any_file`; `either_superblock_is_enough` |
| G49 | A full disk fails writes with ENOSPC and loses nothing; a fetch begins only if it fits, and a node without room rejoins by itself. | **Open:** a store that was in a btrfs snapshot, or was copied to btrfs and not yet rewritten by a start, or shares extents that it has not yet copied, fails on a full disk although it has room inside; health warns of that once it has seen the cause ([N70](bugs/N70-a-store-that-shares-its-extents.md)). **Cost:** the first start after a copy to btrfs copies the store again. On a full disk, each copy takes up to 0.8% of the free slots for its entries, or a few times that and 8 MiB where the holes make no room ([H10](bugs/H10-no-room-on-a-disk-that-has-room.md)) | Disks | 41, 48. `a_full_disk_gives_enospc`†; `a_disk_that_had_been_full_before`†; `short_trims_in_a_cut_need_no_room` |
| G50 | On a full disk a copy gives up only blocks that the loser did not write, and the replica goes only if the linked peer has all of it; `status` says so. | **Narrowed:** only the node whose name sorts last gives up any of a copy, and only if the other has all of it ([L15](bugs/L15-two-full-disks-and-a-copy.md)). The replica stays while the peer has a hole ([L1](bugs/L01-holes-from-passing-read-errors.md)). **Cost:** on the other node a full disk fails writes instead; and writes fail while the peer takes over 2 s to read the replica's blocks ([N113](bugs/N113-a-flapping-link-keeps-a-full-disks-replica.md)) | Disks | 50. `a_full_disk_gives_up_a_copys_surroundings`; `of_two_full_disks_one_keeps`; `a_replica_is_given_up`; `without_the_link_the_replica_stays` |
| G51 | An exclusive volume refuses a second program on the holder's node too. The holder's further connections, forked workers and reconnects open. | | Who may write | `an_import_beside_the_holder`†; `a_holder_keeps_an_import_out`†; `the_connections_and_forked_jobs`†; `a_program_that_was_open_before`† |
| G52 | Writes that come before `NBD_CMD_DISC` are carried out, unless they might land on a newer write. | | Writes that nobody waits for | `the_writes_before_a_disconnect`† |
| G53 | Reading a cleanly stopped node's files, or changing their access times, owner or mode, costs nothing. A restore over them is still found out. | | Disks | `a_cold_backup_that`† |
| G54 | Write-zeroes with `NO_HOLE` takes its space, or fails. | | Promise 1 | `zeros_without_a_hole`† |
| G55 | A trim of holes changes nothing, and does not count as written. | | Promise 1 | `a_discard_in_a_cut_counts_only`†; `a_discard_of_holes_alone`†; `in_a_merge_zeros_overlap`† |
| G56 | If a node saw its peer go, and that server comes back new, restored or with copied files, both report a possible loss. That stops neither sales nor backups. | **Cost:** an `accept`, even if nothing was lost | What a node knows | `a_seller_that_is_destroyed_in_a_cut`†; `a_server_that_sold_through_a_cut`; `a_standby_that_left_idle_may`; `a_standby_that_left_idle_sold`† |
| G57 | A data disk that goes back by one acknowledged write is found out, or mended from the memo. A power loss never looks like that. | | What a node knows | `a_disk_that_goes_back_by_a_carried_sale`; `a_disk_that_goes_back_by_more_than`; `a_power_loss_at_any_step_of_a_sale` |
| G58 | What the memo carries is encrypted, and adds at most `carry_per_day` to what its disk is sent, and 1% of that for each start. | | What a node knows | `a_stopped_node_exports_a_sale_that_only`; `no_day_spends_more_than_the_budget` |
| G59 | With several paths, losing one while another is up causes no split, and loses, doubles or reorders no message. Health warns, and traffic returns to the first once it is mended. | | [The guide](../docs/guide.md) | `a_pair_with_two_paths`†; `a_pair_that_starts_without_its_first`†; `no_byte_is_lost_doubled` |
| G60 | The only writer waits under 50 ms for a cut, 100 ms for a lossy or narrow link, about 300 ms for a slow peer, and 1 s for its own hung disk, and says which it was. A pair that is merely busy does not split. | **Open:** a very lossy link can cost a little more ([N340](bugs/N340-a-very-lossy-link-holds-a-write.md)). **Cost:** writes that would have waited are on one disk until the resync | The only writer | `a_silent_cut_costs_the_only_writer`; `no_rhythm_of_flaps`; `a_peer_that_stands_still_for_200_ms`; `the_only_writer_leaves_long_before_the_link_timeout`†; `make bench` |
| G61 | One damaged block in each 256 KiB of the map is mended without the peer, and reported. More gives no wrong answer. | | Disks | 49. `the_scrub_mends_a_page_of_the_map`†; `a_read_mends_a_page_of_the_map`†; `a_map_that_is_beyond_mending`†; `a_node_whose_map_is_ruined`† |
| G62 | Files of different moments give no wrong answer. | | Disks | `files_of_different_moments`†; `files_that_were_copied_under_load`†; `a_restore_that_has_touched_only_the_log`† |
| G63 | A full disk can still empty its log, and what a trim or a release frees goes back to the file system. | Up to 640 MiB are kept ready | Disks; sizing | `a_full_ext4_gives_enospc`†; `a_full_xfs_gives_enospc`†; `what_a_trim_and_a_release_have_freed`† |

## O: the guide, runbook, monitoring, fleet, audit log, sizing and command help

| | Promise | Now | Source | Check |
|---|---|---|---|---|
| O1 | The guide's steps take two bare servers to a mounted, mirrored file system, and a planned move needs no command. | **Changed:** the move begins with `umount`, which refuses while the file system is in use ([L18](bugs/L18-planned-move.md)). **Cost:** an installation needs the guide's new drop-in | Guide | D3, D6. `a_planned_move_does_not_detach`†; `a_closed_file_reaches_the_volume`†. No test runs the guide under systemd, or with the kernel's client |
| O2 | If the survivor's health is no worse than WARN and it "has run ever since", it had every acknowledged write when it lost its peer. | | Guide; runbook, A failover | D3, D9. `a_node_that_was_down_does_not_pass`†; `health_is_critical_from_the_first_moment`† |
| O3 | `hold --take` and `--release` disconnect and fence the client, keep all that it had synced, and are logged with who asked; `--unfence` lifts the fence. | | Runbook; help | 52, D7, D13. `an_evicted_client_may_reconnect`; `a_qemu_on_another_host_is_known`†; `no_fence_is_lifted` |
| O4 | When the switch waits, `hold --release` makes the pair level, and a write there makes it diverged with nothing lost. | | Runbook | D2, D14 |
| O5 | The runbook's steps from "diverged" find every missing sale, and leave the copy unchanged, with the same hash on both nodes. | | Runbook | D1. `an_auditor_finds_the_missing_sales`† |
| O6 | In every state, doing just what the runbook and `status` say makes the pair level, and loses no sale that the operator was not warned of. | | Runbook | 55, D14. `after_both_disks_are_restored_the_advice`†; `the_runbook_leads_back_from_the_bare_directory`†; `every_state_has_a_section`†. No test follows every piece of advice |
| O7 | `accept` shows whose writes, and at most how many, before it asks; it gives up only that, and a disk that turns up later is not overwritten unseen. | **Changed:** it shows how many only if a bound can be shown, and otherwise that the size is unknown, with the time since which writes are missing ([R1](bugs/R01-a-loss-is-understated.md)). It does nothing if what it showed has changed ([L10](bugs/L10-not-what-was-shown.md)). **Cost:** more losses are of unknown size, among them all whose writer has restarted since the pair was level ([R1a](bugs/R01a-a-size-from-a-restored-memo.md)) | Runbook; help | 35, 43, 52, 53. `a_yes_to_having_been_down`†; `a_yes_to_one_loss`; `a_loss_is_not_understated` |
| O8 | `empty` is refused unless the disk is full, no copies are held, and the linked peer has every write of this volume. | **Changed:** it is also refused if the peer cannot read its own volume ([L1](bugs/L01-holes-from-passing-read-errors.md)), or has more than would fit. Copies of writes in flight are kept, and do not stop it ([H16](bugs/H16-smaller-bugs.md)). **Cost:** an operator must make room in those cases, and `empty` waits until the peer has read every block that would be dropped ([N96](bugs/N96-rot-that-nobody-has-read.md)) | Runbook; help | 32, 41. `a_volume_with_a_write_that_the_peer_lacks_cannot_be_emptied`; `a_volume_is_not_emptied`; `a_target_with_no_room_for_a_replica`† |
| O9 | `attach` takes whatever is in `data/`; clients served through the peer stay, and others are disconnected rather than shown older data. | **Narrowed:** it refuses the bare directory under a missing mount ([L17](bugs/L17-a-missing-mount.md)). **Cost:** to do without that disk for good, an operator must delete `data-mount`. A disk whose files have left `data/` counts as failed, but one that works does so only once the pair is level and verified ([N93](bugs/N93-a-disk-that-is-mounted-nowhere.md)) | Runbook; help | 41. `a_repaired_disk_is_attached_under_load`†; `a_working_disk_cannot_be_swapped`†; `attach_refuses_the_bare_directory_and_takes_a_new_disk`† |
| O10 | If one node's mount is missing it is filled, and once the real disk is mounted again nothing is lost. | **Changed:** a node whose mount is missing refuses to start, and writes nothing. One that cannot know of the mount is still filled, and the runbook leads back from that without a loss ([L17](bugs/L17-a-missing-mount.md)). **Cost:** the node serves nothing until a disk is mounted, where it used to serve from the root disk | Runbook, Joining | D11. `a_node_does_not_start_into_the_bare_directory`†; `the_runbook_leads_back_from_the_bare_directory`† |
| O11 | `export` gives the volume or a copy as of one moment, running or stopped, on any machine; it refuses while being brought level, warns if behind, and fails on unreadable blocks unless told. | **Narrowed:** without `--salvage`, a stopped node that is known to lack acknowledged writes exports nothing ([L11](bugs/L11-export-of-a-stopped-node.md)), and a running one that is behind or has a loss replaces no file ([N4](bugs/N04-export-beside-a-failed-disk.md), [N15](bugs/N15-export-during-a-loss.md)), nor does any that has lost its memo ([N99](bugs/N99-export-without-the-memo.md)), or whose image would be blank ([N136](bugs/N136-export-of-a-blank-pair.md)). An export fails if its replica is fed meanwhile ([N7](bugs/N07-a-replica-changes-under-its-reader.md)), or sales need its room ([H10](bugs/H10-no-room-on-a-disk-that-has-room.md)). **Cost:** a nightly backup fails in those cases, and the old file stays | Guide; runbook; help | 54. `an_export_under_load_shows_one_moment`†; `a_sparse_raw_image_can_be_exported`†; `an_export_on_the_target_is_refused`†; `a_stopped_node_that_is`†; `an_export_warns_unless`†; `a_copy_with_a_block_that_no_disk_can_read`† |
| O12 | `diff` shows when and where each side wrote and what overlaps, and changes nothing. | | Runbook; help | 20 |
| O13 | `verify` exits 0 only if the two nodes' contents are equal, and raises no false alarm under load. | **Stronger:** it also reads the copies, and fails if it cannot repair them ([N11](bugs/N11-verify-skips-the-copies.md)). **Cost:** it takes longer | Help; runbook | 13. `s26`; `verify_repairs_a_copy` |
| O14 | `resolve` refuses while the loser has clients; `--dry-run` changes nothing; without a terminal or `--yes`, no destructive command acts. | | Runbook; help | 25, 52. `diff_and_a_dry_run`†; `release_says_what_it_destroys`† |
| O15 | `resync --limit` and `--pause` set the pace while new writes are still mirrored, and `--resume` lifts them. | | Help | `of_two_orders_about_the_pace`; `status_and_health_tell_each_state`†. No test checks the rate that `--limit` gives |
| O16 | Health is ERR whenever requests fail or wait, the volume lacks or may well lack acknowledged writes, or the pair will not mirror again by itself; it is OK only if nothing is wrong. | Beside a narrow or lossy link it is WARN, since writes are slow but succeed. **Open:** it needs some seconds of slow writes to tell, and can stay OK on a lossy link if the writer pauses between sales or the machine is short of CPU ([H3](bugs/H03-a-slow-peer-holds-sales.md)) | Monitoring | D9 to D11, D16. `status_and_health_tell_each_state`†; `a_disk_that_fills_up_or_fails_is_told_of`†; `a_node_goes_on_alone_beside_a_narrow_link`; `health_warns_of_a_link_that_loses_packets` |
| O17 | `health` exits 0, 1, 2 or 3 to match, and 2 for a daemon that is down or silent for 10 s; `status` exits 0 whatever it shows. | | Monitoring | `status_and_health_tell_each_state`†. No test has a daemon that is silent for 10 s |
| O18 | `unmirrored_blocks` is never less than what would be lost with that one disk, and a loss's `blocks` is never less than what was lost. | **Changed:** `blocks` is `null` where no bound can be shown ([R1](bugs/R01-a-loss-is-understated.md)). **Cost:** as under O7 | Monitoring | 16, 43, 47. `a_loss_is_not_understated`; `all_is_on_one_disk_if_the_peers_new_disk_fails` |
| O19 | `events` prints the present and then every change, the metrics agree with `status`, every ERR raises a shipped alert, and no reader holds up the node. | | Monitoring | `events_give_the_state`†; `readers_that_stop_reading`†; `each_alert_fires`†; `a_real_prometheus_follows`† |
| O20 | `fleet status` shows each pair's true condition, the endangered first, with `diverging` for a cut pair whose sides both wrote; a bad node fails alone. | | Fleet | `the_endangered_come_first`†; `the_fleet_sees_a_divergence_coming`† |
| O21 | `fleet resolve` and `release` do only what was shown or is in the plan, and each result (`done`, `failed`, `unknown`) is true. | | Fleet | `what_appears_after_the_plan_was_shown`†; `many_pairs_are_resolved_and_released`†; `a_new_copy_with_an_old_date`† |
| O22 | Only an operator's key changes anything through the admin API, a read-only key changes nothing, and a revocation takes effect at once. | | Fleet | `without_an_operators_key`†; `each_role_may_ask`; `a_revocation_is_not_undone`† |
| O23 | Only a trusted key gets a link; `untrust` closes it; a key is rotated without separating the pair; NBD beyond loopback needs TLS or an explicit flag. | | Guide; help | `a_peer_with_the_wrong_key`†; `a_link_made_with_a_stolen_key`†; `keys_are_rotated_under_load`†; `plain_nbd_beyond_loopback`†; `a_key_that_is_untrusted_while`† |
| O24 | Each resolve, release, promote, accept, empty, eviction, unfence, generation, switch, copy and loss that took effect on a node is in its log once, and none that did not, through any crash. | **Changed:** the return of a loss is logged after an `accept` too, but not once 8 later losses have been accepted ([L24](bugs/L24-gaps-in-the-audit-log.md)). **Cost:** a list in the memo. | Audit log | 31, 32, for decisions. `a_switch_is_in_the_outbox`; `kills_in_the_middle_of_decisions`†; `decisions_that_are_made_while_the_disk_hangs`†; `a_loss_that_is_found_as_the_disk_fails`† |
| O25 | A resolve, a release and a loss are in both nodes' logs. | **Cost:** the answer waits for both logs and memos | Audit log | 43, for losses. `a_decision_that_is_cut_short`; `a_resolve_that_is_reported_as_done`; `both_logs_tell_the_story`†; `a_release_that_reaches_the_peer_only_after_a_crash`† |
| O26 | `audit` exits 0 for an intact log, also after a new or restored data disk, and 1 if an entry was changed, added or removed, the end cut off, or a pin is missing. | **Narrowed:** a cut end is found after a clean stop ([N14](bugs/N14-the-end-of-the-audit-log.md)). After a crash, only a pin shows the loss of entries since the last decision, since the disks are then as if the power had failed before those were synced. **Cost:** one more commit at a stop | Audit log | 31. `tampering_is_found`†; `the_last_entry_cannot_be_cut_off`† |
| O27 | No write waits for the audit log or the daemon's own log; entries wait in the store, and `status` says so. | | Audit log; guide | `a_full_disk_stops_neither_sales_nor_decisions`†; `a_journal_that_is_not_reading`†; `a_full_pipe_stalls_no_write`† |
| O28 | A store of an older format, and a peer of another protocol, volume or size, are refused with the reason and left untouched. | **Changed:** a store of format 4 to 6 is converted; see O50 | Guide | `formats_1_to_3_are_named`; `a_store_of_format_3_is_refused`†; `a_memo_of_an_older_format`†; `nodes_with_different_protocols`†; `a_peer_of_another_volume_or_size`† |
| O29 | Memory, disk and the time to start stay within sizing.md's rules. | | Sizing | `a_node_is_small_again`†; `a_fresh_4_tib_volume`†; `overwriting_for_ever_does_not_grow`†. At large sizes there is no test, only `make bench PART=large` |
| O30 | No fault, client or command makes the daemon exit unasked or hang, and it starts after any power loss. | **Cost:** so that a daemon which ends beside a hung disk frees its ports, each disk operation passes through one more thread, and a crash leaves no core dump ([N65](bugs/N65-the-nbd-port-of-a-killed-daemon.md)); so that a machine which is out of memory does not stall it, a service with a client on its own machine holds 192 MiB and has real-time priority ([H13](bugs/H13-memory-pressure.md)) | Guide; guarantees | 30, D14. `malformed_requests_cost_only`†; `a_hang_up_does_not_end`†; `an_idle_node_whose_file_system_hangs`†; `a_killed_node_restarts_while_the_replaced_disk_still_hangs`†; `a_daemon_that_is_killed_on_a_hung_disk`†; `a_busy_node_asks_the_kernel_for_no_new_memory`† |
| O31 | `NAME@now` is the volume as of its opening, or its reads fail. `export` to a pipe gives the same bytes as to a file, or fails with fewer. | | Backups | `stock_tools_copy_one_moment`†; `an_open_backup_outlasts_a_cut`†; `a_forgotten_backup_gives_way`†; `an_image_is_streamed_whole`†; `a_stream_whose_daemon_dies`† |
| O32 | A node that may be behind the holder replaces no image and fills no pipe without `--salvage`, and refuses `NAME@now`. In a cut, the holder's backups go on, and never both nodes'. | **Cost:** a survivor needs `accept --backups`, which rests on the operator's word | Backups | 54. `a_cut_amid_both_nodes_writes`; `a_standby_that_holds_after_an_accept`†; `in_a_cut_only_the_holders_backups_go_on`†; `a_holder_that_has_died_replaces_no_backup`† |
| O33 | A node makes a removed socket again and takes up a renewed certificate, with no restart. Health warns before the certificate ends, and is ERR while either keeps clients out. | | Monitoring | `a_removed_socket`†; `a_certificate_that_ends`† |
| O34 | Nodes of two releases mirror if they share a protocol. If they share none, each names both releases, and the node to upgrade. | 0.1.0 shares none, and is not told the other's release | Guide | `a_node_levels_with_a_later_release`; `a_release_with_no_protocol_in_common`; `make test-rolling` |
| O35 | `import` leaves the old volume or the whole image, whatever fails. It keeps the old one as a copy unless that was blank or an earlier pass, and refuses a held volume, and an image that is too large or cut short. | | Guide | `a_crash_or_a_power_loss_at_any_turn_of_an_import`; `an_import_that_is_killed`†; `an_image_that_is_too_large`†; `a_repeated_import`† |
| O36 | `mount` shows a version with its journal replayed, and never changes it. The runbook lists the loser's missing rows in at most six commands. | | Runbook | `an_auditor_finds_the_missing_sales`†; `each_sides_files`† |
| O37 | `diff --files` names each file whose data a side wrote. | | Runbook | `each_sides_files`† |
| O38 | `settle` reaches both nodes' logs. Until then the fleet says `unsettled`, and a bulk release skips the copy. | | Runbook; fleet | `a_copy_is_unsettled`† |
| O39 | Health warns as soon as a copy could fill the disk. | | Monitoring | `a_copy_that_can_fill_the_disk`† |
| O50 | A store of format 4 to 6 converts in place, with its copies, replica and marks, and with the writes that only its memo has. A power loss meanwhile costs nothing. Without room, the node says how much it needs, and the store keeps its format. | | Guide | `stores_of_formats_4_to_6_convert_whole`; `a_conversion_survives_two_power_losses`; `diverged_directories_with_store_6`†; `a_conversion_that_loses_power`†; `a_conversion_names_the_room`† |
| O60 | `grow` enlarges both nodes under load, or after a fault both or neither once they meet. Copies and snapshots keep their size, and a smaller disk rejoins. It is refused, and changes nothing, if it would shrink, if the pair is not level, or beyond either disk or the limit. | | Guide | `a_volume_grows_under_load`†; `a_backup_and_a_new_disk_of_the_old_size`†; `a_growth_that_cannot_be`†; `a_growth_under_writes`; `schedules_keep_every_promise_while_the_volume_grows`; `growth` in `make test-installed` |
| O70 | A snapshot is the same instant on both nodes, and never reads as anything else, under load or after a cut or a power loss at any step. A name that is taken or not allowed, an unknown one, and one past the limit are refused. | | Backups | `a_snapshot_amid_both_nodes_writes`; `the_taking_of_a_snapshot`; `schedules_keep_every_promise_with_snapshots`; `a_bad_or_taken_name`† |
| O71 | What is taken or released in a cut reaches the other node afterwards. If both sides took one name, both snapshots are kept. A snapshot obeys the rules on which node may give backups. | | Backups | `what_is_taken_and_released_in_a_cut`†; `a_cut_off_standbys_snapshot`†; `both_sides_snapshots_cross`; `the_fetching_of_two_snapshots`; `a_restored_disk_loses_the_snapshots` |
| O72 | A dirty bitmap and `export --since` have every change, trims and zeroes too, in time that goes by the changes. Stock `qemu-img` restores the chain. | | Backups | `a_full_backup_through_a_pipe`†; `a_dirty_bitmap_has_exactly`†; `an_incremental_backup_of_the_largest`†; `no_export_spoils_a_chain`† |
| O73 | A snapshot is given up, on the record, before a write fails for lack of room. A divergence copy is not. | | Backups | `a_full_disk_gives_up_its_oldest_snapshots`†; `a_resync_that_does_not_fit_costs` |
| O74 | `promote` makes a snapshot the volume, and keeps the old volume as a copy. | **Open:** a false alarm can follow ([N371](bugs/N371-a-promoted-snapshot-passes-for-a-restore.md)). | Backups | `a_promoted_snapshot_becomes`† |

## V: the service

These come from [service.md](../docs/service.md). A check marked ‡ is a scenario of `make test-installed`.

| | Promise | Check |
|---|---|---|
| V1 | While the two are linked, the service starts on one node only. Of two sellers that meet, the later stops, and so does one that wakes after a takeover. | `a_seller_that_wakes`; `frozen_seller`‡; `random_faults_break_no_promise_of_the_service`; `of_two_sellers`; `two_sellers`‡ |
| V2 | It starts after a power cut in either order of booting, and is taken over at the set time, with every mirrored sale. | `after_a_blackout`; `the_standby_takes_over`; `blackout`‡; `dead_seller`‡ |
| V3 | Flaps start nothing, nor does a cut while the address answers, nor a fence that has failed. | `forty_flaps_in_ten_minutes`; `a_takeover_waits`; `flaps`‡; `cut_fibre`‡; `fence`‡ |
| V4 | A node that knows that it is behind never starts it unasked. Its units start in no other way. | `a_standby_that_knows_it_is_behind`; `no_other_way_to_start`‡ |
| V5 | A move that cannot unmount is refused, and names what is in the way. Each start, stop and move is audited. | `a_mount_that_is_in_use_stays`; `the_service_moves_on_request`†; `busy_mount`‡ |
| V6 | The mount waits through a restart, crash or pause of the daemon, with no error. A stale device is never reattached. | `killed_daemon`‡; `stalled_daemon`‡; `fenced_device`‡ |
| V7 | A service that should run and does not is critical, and so is an unplanned takeover. | `a_level_pair_that_should_serve`†; `the_standby_waits_for_a_daemon`† |

## Admitted limits that contradict a promise

These are the limits that the documents admitted at fd06d48. "Avoidable" says whether any two-node system without a witness could do better. Only the last column is newer.
[The guarantees](rules-in-detail.md#limits-that-no-two-nodes-can-avoid) give the argument for each limit that is unavoidable, and list the others.

| | The limit, as the documents admitted it | Contradicts | Avoidable? | Now |
|---|---|---|---|---|
| X1 | A write that was acknowledged alone goes with its disk. | B24 | No: B16 asks for it. The loss can always be reported while the node's directory survives | It remains. The memo now names each write before its reply, so the loss is reported ([R2](bugs/R02-the-memos-second.md)) |
| X2 | A node that was down, or was cut in mid-resync, serves an old volume while alone. | B22, B23 | No: B1 asks for it, and silence looks like death. Its own writes must still be there | It remains. Health is critical from the first moment of such a start ([L22](bugs/L22-false-comfort.md)) |
| X3 | A whole machine that is rolled back in place, memo and all, serves old data until it meets its peer, and nothing is reported if the peer had not heard of its writes. | B3, B17, B23 | No, without storage outside the machine | It remains for a snapshot. For files that are written over, it remains if no file's time shows that ([N123](bugs/N123-a-backup-that-is-written-over-the-files.md)), or if a snapshot has also taken the memo's disk, with its stamp, back to the backup's moment. The memo's late time then looks like a save that a power loss has torn, after which the node must sell ([N149](bugs/N149-a-restore-after-a-power-loss-took-the-stamp.md#what-it-cannot-do)). A peer that has been down now reports a loss, if the machine lacks writes that the two had ([N10](bugs/N10-a-restored-server-beside-a-node-that-was-down.md)) |
| X4 | For up to the link timeout after a cut, the peer still says `connected` and answers with what it had. | B22, G4 | Yes, with a lease that the writer waits out; but B17 asks only for a node's own writes | Fixed ([N22](bugs/N22-connected-just-after-a-cut.md)), at the cost that G7 gives |
| X5 | A data disk that is rolled back by less than a second may pass for current, and serve alone. | B17, B23, G31, "a loss is reported" | Yes: never reply beyond what the memo covers, or check for a rollback against the peer before serving alone after an unclean stop. It costs speed or availability | Fixed ([R2](bugs/R02-the-memos-second.md)), but for writes that are acknowledged while health says `MEMO_LATE` |
| X6 | A holder that returns to such a disk is not fenced. | B22, G29 | Yes: fence any holder across an unclean stop until the peer has been met | Fixed with X5: that disk is outdated, and serves nobody alone ([R2](bugs/R02-the-memos-second.md)) |
| X7 | A rollback that hides the last mirrored writes leaves them in a copy of writes in flight, on one disk and with no alarm; a connection may see one go; a second restore can drop that copy unreported. | B3, B4, B24, G22 | The doubt is not, if the memo went back too. One disk, no warning and no report all are | Fixed: the copy is on both nodes, its loss is reported ([R3](bugs/R03-copies-of-writes-in-flight.md)), and a connection that read such a write is closed ([R10](bugs/R10-wrong-answers-after-a-restore.md)). The doubt remains if the memo went back too, and the copy raises no alarm |
| X8 | "Some sequences of restores still lose a write in silence"; 8 simulated schedules fail gravely. | B3, B24, "a loss is reported" | Yes | Fixed ([R4](bugs/R04-unreported-losses.md), [R5](bugs/R05-a-loss-is-withdrawn-and-the-sale-overwritten.md), [R6](bugs/R06-a-merged-history-claims-a-write.md), [R12](bugs/R12-both-disks-go-back.md)), and [N36](bugs/N36-failures-of-the-last-fresh-seeds.md) for those that were found later |
| X9 | A separated machine that is restored with its memory, and restarts before the meeting, reuses its write numbers. | B3, B4, B19 | Yes: chain a hash or a random number through the writes of a generation | A digest is now chained through the writes of a generation, and a disk keeps those that a memo may name ([R9](bugs/R09-reused-write-numbers.md)). **Cost:** as under G43, and a needless `accept` in rare cases with a restored or failed memo. A restored memo whose mirrored write is older than both disks' digests remains [a limit](rules-in-detail.md#limits-that-no-two-nodes-can-avoid) |
| X10 | An `accept` without the link writes off the peer's writes for good, even if they come back and are lost again. | B3, G32 | Yes | Fixed ([R4](bugs/R04-unreported-losses.md)) |
| X11 | Writes that a hung disk held up during a cut just longer than the link timeout may land on the peer's newer ones. | B22, G38 | Yes. But while their client still waits they overlap the peer's writes in time, so either order is a right one for raw blocks | Fixed: such a write fails with EIO ([L20](bugs/L20-writes-held-up-by-a-short-hang.md)) |
| X12 | A diverged node whose disk fails gives errors until an operator acts; so does the source of an unfinished resync. | "cannot stop selling", B22 | Diverged with a whole replica: yes, by serving from that replica. The source: no, since blocks are on that disk only | It remains. Nothing is lost. A disk that hangs gives those errors after `last_disk_timeout` |
| X13 | A copy that is made while diverged stays on one disk until the pair is level. | B20, B24, G10 | Yes | Fixed ([L16](bugs/L16-a-copy-made-while-diverged.md)) |
| X14 | A client that had the volume open when it turned exclusive is not fenced if its node crashes at that moment. | G28, G29 | Yes | Fixed ([L8](bugs/L08-away-when-the-volume-turns-exclusive.md)) |
| X15 | A backup older than 4,096 generations needs an operator, although only one side wrote. | B18, B23 | Only by keeping more history; a bounded one (B10) must stop somewhere. It must still serve no old data while linked | It remains. A full history now keeps what a version or a memo names ([L23](bugs/L23-a-full-history.md)) |
| X16 | A merge with a restored backup is refused, and so is `diff` without room for a replica. | none of B | Yes; it costs convenience only | It remains |
| X17 | Some late writes are refused, and some connections closed, without need; a write that sat through a pause fails with EIO. | B1, B22 | The needless ones, yes | Lessened: a write that has taken effect is never refused as late ([N23](bugs/N23-a-write-takes-effect-twice.md)), nor is one of the only writer for what it wrote as a guest ([N108](bugs/N108-the-only-writer-is-overtaken.md)). The rest remains, and [N133](bugs/N133-a-guests-late-write-beside-its-hosts.md) is open |
| X18 | A full disk may cost a copy the blocks that the loser did not write. | README: "the loser's whole volume stays readable" | Yes, by failing sales instead; B20 asks only for the changed blocks | Lessened: one node always keeps the whole copy ([L15](bugs/L15-two-full-disks-and-a-copy.md)) |
| X19 | A node that loses power within 0.1 s of a write cannot tell damage to its last commits from a torn write. | B17, B24 | Only with a second copy of each commit, which the peer is while connected | Fixed ([L21](bugs/L21-damage-to-the-last-commit.md)) for every acknowledged write, unless the memo is late or gone too. **Cost:** a mirrored write waits for both nodes' memos |
| X20 | A write in flight at a cut may take effect twice. | G4 | Yes. It shows only if another write to that block falls between the two | Fixed ([N23](bugs/N23-a-write-takes-effect-twice.md)) |
| X21 | The targets for p99 in resyncs, and for the time to level, are missed, and no storm has run on 1,000 machines or on this design at that scale. | B12 | Unproved rather than broken | It remains. [benchmark.md](../docs/benchmark.md) and [storm.md](../docs/storm.md) give the commit of each figure |
