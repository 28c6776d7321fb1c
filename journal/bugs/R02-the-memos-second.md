# R2: a data disk that goes back by under a second loses sales in silence

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node was killed just after some sales, and its data disk went back to just before them. It read the older data, its holder wrote on top of that, and no loss was ever reported.

## Cause

The memo followed the writes once a second.

## Fix

Each reply waits until the memo's file durably names the write. The memo is handed to the driver only once the write is durable wherever it was to go, so a power loss never looks like a rollback.
There is no second commit: the file gets the last note that the store has committed, followed by the writes since.

One thread writes the file and another syncs it, and the file has four slots in place of two. If a sync takes over half a second, replies wait only for the write, which covers every case in which the machine stays up.
If that takes as long too, or the disk gives an error, writes to a working data disk go on, with `MEMO_LATE` until every such write is in a durable memo. Time in which the process did not run is not counted.

A rollback of writes that were acknowledged during that alarm can go unnoticed. The memo's disk and the restored disk then have the same bytes as if those writes had never been made, and promise 2 forbids refusing them.

## Tests

- Simulator: `a_data_disk_that_goes_back_by_one_lone_sale_serves_nothing_and_the_loss_is_reported`, `a_data_disk_that_goes_back_by_one_mirrored_sale_gets_it_from_the_peer`, `while_the_memos_syncs_hang_a_rollback_is_still_found_if_the_machine_stays_up`,
  `a_power_loss_at_any_moment_of_a_sale_is_not_taken_for_a_rollback`, `a_memo_that_fails_holds_up_no_sale_to_a_working_disk_and_raises_an_alarm`, `a_pause_is_not_taken_for_a_memo_that_is_late`.
- Real processes: `a_data_disk_that_goes_back_by_one_lone_sale_is_a_loss_even_after_a_power_loss`, `a_holder_is_not_served_from_a_data_disk_that_went_back_by_one_mirrored_sale`, `the_memo_finds_out_a_rollback_of_the_data_alone`.
- The file: `memos_that_are_written_during_a_sync_spare_that_one_and_the_last_that_is_durable`.

The first three of the simulator's and the one on a pause were seen to fail with the wait taken out, and the first two incidents on fd06d48. The others guard against harm from the fix, and were not seen to fail. Both original cases now pass.

## Cost

Speed: each batch of replies waits for one more write and sync, on the disk of the node's directory, after those of the data. A node has one more thread.
With all fixes up to 1a0b7bc, against fd06d48, p99 at 15,000 writes/s went from 1.7 to 2.5 ms connected, and from 1.2 to 1.8 ms separated. One write in flight went from 2,321 to 1,226 a second connected, and from 3,029 to 1,658 separated. [The journal](../cost-of-fixes.md) has the worse runs.
Availability: a memo's disk that hangs holds writes up once for half a second, where it was 10 ms. A limit of 10 ms would have let any busy disk reopen the hole.
Format: the memo's file grows from 128 to 256 KiB.

## Changed tests

- The oracle's excuse for the memo's last second is gone: the memo must have each write at its reply. The drill's `lost-writes` no longer waits before it ends the node, and the database drill no longer excuses a rollback of a node's own last second.
- `a_late_memo_holds_up_one_sale_for_ten_milliseconds...` is now `..._for_half_a_second...`. That is the cost above; all else in it is as it was.
- `so_does_a_rollback_of_the_data_alone_unless_the_memo_finds_it_out` allowed two outcomes. `the_memo_finds_out_a_rollback_of_the_data_alone` demands the better one.
- `a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_copy` and the test after it had a second variant, in which the seller loses power. That no longer passes for a crash, since the seller's memo names the sale.
  `a_rollback_that_hides_the_peers_last_sale_does_not_pass_for_a_crash` plays both, and demands the sale in a volume or an ordinary copy on both nodes.
- `a_block_that_its_holder_once_failed_to_read_still_reaches_the_peers_copy` needed a read error to hit one of two blocks, which chance decided. Both sides now write the same block, so there is only that one. Its assertions are unchanged.
- The story `no-space-without-cause` shows its known failure with about one seed in a hundred, and the new timing moved those. It has since been varied, and 40 of its 64 seeds show it.
- `a_merge_never_makes_a_node_wait_for_a_block_that_it_wrote_itself` needed chance to leave a confirmation on the link at a reply, which is now rare. It keeps its 160 seeds, and has 40 more in which the confirmation is blocked.
