# Tests that changed with the five rules for the edges

## Real processes

These are in `crates/twinvol/tests/incidents` unless another place is named. Names are cut short. No seed, limit or amount of load was changed.

| Test | Change | Why |
|---|---|---|
| The function `assert_held`, and its users | It demanded EPERM for four kinds of change on the writable export, and that a read works. It now demands that the opening is refused, and the same five things of `NAME.ro` | Rule 2 moves the refusal to the opening |
| The function `assert_level`; `assert_everywhere`; the audits of `a_planned_move`, `failover.rs` and `ticket_office.rs`; the last reads of `taking_the_hold_back_and_forth` and `a_holder_reads_its_own_version` | On an exclusive volume they read the same blocks through `NAME.ro` | Rule 2: opening the writable export to read would take the hold, or be refused |
| `the_other_node_serves_reads` | The message is that of QEMU's refused opening, not libnbd's refused write. It must still name the holder, its node and `hold --take` | Rule 2 |
| `of_two_first_writes_at_the_same_moment`, now `of_two_openings` | In each of the 40 rounds exactly one opening succeeds. Its write must be taken, and both nodes must have it | Rule 2: the race is between openings |
| `a_standby_that_was_refused`; `separated_both_nodes_take_writes` | The second client connects again after the holder has left, or after the cut, where it used to stay connected | Rule 2: a standby cannot keep the writable export open |
| `separated_both_nodes_take_writes`; `a_client_that_stays_away`; `a_qemu_on_another_host`; `a_hold_that_is_taken_during_a_cut` | A fenced QEMU's write failed with EPERM. Now its reconnection must be refused as fenced, its write must never succeed, and the block must keep its data | Rule 2 |
| `a_hung_qemu` | The same. QEMU waits ever longer between attempts, so at each later stage the attempt is made by a second process that lost the hold with it. QEMU must stay on the list of the fenced throughout | Rule 2 |
| `a_node_that_is_behind_gets_the_hold_only_once_it_is_level` | The opening waits, where the first write did | Rule 2 |
| `status_the_page_and_the_fleet_show`; `a_second_mount_on_a_connected_pair` | The client on the node that does not hold uses `NAME.ro`. The second also demands that `nbdfuse` is refused the writable export | Rule 2 |
| The unit test of `departures.rs` | It demanded that only a process which was alive during a write ends its hold by dying. Its successor demands that an end wakes the loop, and that no other process, pid or boot passes for it | Rule 2: a hold ends if its process is dead and it has no connection |
| The tests of `crates/nbd` | Their server answers each opening. What the client is sent is unchanged | An opening can now wait, or be refused |
| `half_done_at_a_pause` and the others of `late_writes.rs`; `both_sell_through_forty_flaps` | They demanded that `copies` lists nothing. They now demand that it lists no divergence copy | Rule 3: copies of writes in flight, which these tests always allowed, are now in that list |
| `a_write_in_flight_at_an_ordinary_crash` | It demanded that `copies` lists nothing. It now demands exactly that one copy, marked `in_flight`, with the daemon running and stopped | Rule 3 |
| `a_rollback_that_passes_for_a_crash` | The last sale had to be in a divergence copy on both nodes. It must now be in a copy on the node that had it, and in that node's audit log. The other blocks are checked in the volume, as before | Rule 3: nobody asks whether the peer restarted |
| `a_sale_just_before_both_nodes_stop` | If the pair diverges, nothing changes. If not, the sale must be in a copy of writes in flight, with no warning, which nine more crashes must not evict | Rule 3 |
| Those two | The memo is rolled back together with the data | Rule 1: a memo that stays finds the rollback out if it was saved after the sale, and these tests are about one that passes for a crash |
| The function `crash_in_mid_write` | It took the next sync as proof that the write was on the disk, and killed the node. It now also waits until the disk rests. One run had made eight copies in nine crashes, with that kill at the moment of the memo's commit | Rule 1: a node that seems at rest may still commit its memo. The test was wrong, and still demands a copy for every crash |
| `restarting_each_node_in_turn`; the like checks in `failed_disk.rs`, `interrupted_resync.rs`, `separation.rs`, `divergence.rs` and `ticket_office.rs` | Where they demanded no copy, or took the first, they now look at divergence copies only. The first was seen to fail: even a clean stop under load can leave a copy of writes in flight. The others strike under load too | Rule 3. That is what `copies` listed before |
