# Changed tests of 0.4.0: a resync may double the latency

[Checked by somebody who did not write it](0.4.0-fourth-check.md).

The rule for a resync was decided anew: it may double the p99 that the sales have without it, and keeps a share of the disk under any load ([Q92](../bugs/Q92-a-resync-yields-to-waits-that-it-does-not-cause.md)).
These unit tests of `resync/pacer.rs` stated the old rule, a quarter more and nothing in an overload.

| Test | Change |
|---|---|
| `a_resync_takes_what_its_clients_can_spare_and_never_stops` | Writes of 10 ms leave it 85 to 105 lots, where they left 20 to 50. At 5 ms a lot it has two or three, where it had one or two |
| `a_disk_that_was_slow_for_a_moment_is_not_kept_so_by_the_resync` | Writes of 4 ms leave it 35 to 45 lots, where they left 4 to 35 |
| `a_resync_yields_to_a_long_queue_of_writes_and_earns_no_blocks_by_it` | It is now `a_resync_yields_all_but_its_fifth_to_a_long_queue_of_writes`, and demands exactly that fifth |
| That one, and `a_long_queue_is_seen_though_its_writes_all_end_in_one_turn` | Each begins with one quick write. Without any, its world is a slow disk, which is no overload |
| `batches_stay_small_for_a_while_after_a_slow_one` | It asks `sizes` for the same figures |

After the check, `a_queue_that_has_stood_for_ten_minutes_is_the_usual` states what then happens, and two golden samples have their earlier bytes again. The limits at 5 ms a lot stay:
a lull still has one lot under way, so the pacer doubles the latency beside that lot.
