# Simulated incidents that changed with the five rules for the edges

These are in `crates/sim/tests/incidents`. Names are cut short. The oracle still checks every reply in each of them.
No seed or time limit was changed. Where a test's story was changed, the table says so.

## A rule changed the promise

| Test | Change | Why |
|---|---|---|
| `a_rollback_that_passes_for_a_crash`; `a_rolled_back_node_that_meets_its_peer_and_then_writes_alone_loses_no_sale`; `a_partial_write_before_the_switch`; both `and_one_that`; `a_replica_is_kept_even_if`; `f3` | They demanded the hidden sale in an ordinary copy on both nodes. They now demand that, or that it can be read from a copy of writes in flight on the node that had it, after the same restarts and crashes | Rule 3, and its stated price: a rollback that hides only the last milliseconds passes for a crash. The sale is then on one disk |
| `m5_a_write_that_a_restarted_node_lacks`; `a_writer_that_keeps_crashing`; `a_crashed_writer_that_is_cut_off_before_its_lost_write_comes_back_needs_no_operator`; `a_crashed_writers_copy_counts_only_the_blocks_that_were_in_flight` | The same unanswered writes must be read from copies of writes in flight on the peer. The first two also demand that there is no ordinary copy | Rule 3 |
| `the_replication_of_a_copy_that_a_switch_made`, now `a_switch_that_sets_a_write_in_flight_aside` | At every step, the volume is the old one and there is no copy, or it is the new one and there is. The copy must have the write | Rule 3: that copy has only those blocks, and does not cross the link. `the_filling_of_a_new_disk` still breaks the replication of a copy at every step |
| `a_copy_that_has_not_arrived_is_never_promoted` | The copy is made by `promote` on the other node, and no longer by a crash | Rule 3: a crash makes no ordinary copy |
| `a_doubt_copy_expires`; `an_ordinary_copy_never_expires` | One test, `a_doubt_copy_never_expires`, demands that the writes of both stories are still there after the same time and a power loss | Rule 3: nothing expires |
| `a_connection_that_has_read_such_a_write_never_sees_it_go_back`, now `a_connection_may_see_such_a_write_go_back` | The block must go back to exactly its last acknowledged write, the peer's sale must be there, the unanswered write must be in a copy, and the connection stays open | Rule 4: a write that nobody was told of may be read and then vanish |
| `a_hold_outlasts_a_power_loss`, now `a_remote_hold_outlasts`; `an_evicted_client_may_reconnect`; `a_restart_does_not_give_the_hold_back` | Their clients are remote. `a_local_hold_or_fence` is new, and has local ones | Rule 2: a local client's hold or fence ends with the boot |
| `a_restart_does_not_give_the_hold_back` | Its `--unfence`, at a moment when nobody is fenced, is carried out and no longer refused | Rule 1: the memo goes on while the disk is out |
| `a_merge_that_is_cut_short_does_not_reach` | After the kill, the winner's holder must be fenced. The old demand, that it keeps its volume, is now made after a cut | Rule 2: a holder with no connection pins no switch |
| `but_another_empty_disk_is_until_it_is_accepted`, now `a_new_machine_is_a_possible_loss_until_it_is_accepted` | The memo goes with the second disk. With the memo kept, `a_second_empty_disk_is_no_loss_if_its_node_remembers_that_it_wrote_nothing` demands that there is no loss | Rule 1: the memo shows that the node wrote nothing |
| `a_disk_that_fills_once_both_versions_are_whole` | It runs twice. With the sales that fit, `resolve` must work at once. With sales until one fails, it must be refused, and work once there is room. Both volumes are compared as before | Rule 5: the replica goes before a sale fails |

## The test leaned on something that it does not guard

| Test | Change | Why |
|---|---|---|
| The function `until_both_know_of_the_full_disk` | It looks for the kinds `DiskFull` and `PeerDiskFull`, and not for the words "is full" | One of the sentences was reworded |
| `f4_a_node_that_knows_that_both_wrote` | The lie is told two bytes earlier in the message | `Standing` has fewer fields |
| `a_meeting_that_crawls` | Its 20 runs remain, as `a_write_that_waits_for_a_meeting_with_a_slow_disk`, without the demand that one of them gives the meeting up. The test of the old name scripts the slow disk, and demands that in each of 20 runs | Whether a run crawled for long enough, and yet did not count as hung, depended on its random latencies. With the new ones none did |

## The stories that were open at 2b84136

All 17 are tests now. These differ from the form in which they were reported.

| Test | Difference | Why |
|---|---|---|
| `a_read_only_mount_that_is_remounted` | The mount has the writable export open. The other node's write is then refused while they are linked. After a cut and a sale there, the mount must be fenced | Rule 2 |
| `a_mount_that_reconnects_after_a_cut` | The mount's first read waits with its opening. It must write only on the volume that this read showed | Rule 2: a node that is behind gives it no cache |
| `a_failover_to_the_loser_of_an_old_resolve` | A local client must write with no command. A remote one needs `--unfence`, and health must have warned of that beforehand | Rule 2 |
| `a_holder_is_not_pinned_to_a_volume_that_is_older` | The other node's client disconnects before the volume turns exclusive | Rule 2: it would be fenced, and could not make its lone write |
| The three `a_holder_is_not_pinned`; `a_guest_that_restarts_and_is_cut_off` | They read again after the write | The first read may now use the read-only export |
| `a_remount_on_a_node_that_is_being_refilled` | The write must succeed within 10 s, and not only be answered within 600 s | Rule 2 |
| `a_machine_that_is_restored_with_its_memory` | It runs on either node, with fewer, as many and more writes than the first life had, and demands the sales of both lives on both nodes | |
