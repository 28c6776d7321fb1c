# L12: with the memo on the failed disk, a node later reads older data than it acknowledged

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node's whole directory was on one disk, which failed. It acknowledged writes through its peer. After a reboot with the disk working again, and a cut, it served its old volume without them.

## Cause

A write through the peer waited 10 ms for the memo, and then went on without it. Nothing else on that node could record that its volume lacked the write. Nor did a meeting tell it, though the peer's history showed it.

## Fix

- A write that only the peer has is acknowledged once the memo durably names it (`Writes::complete_guests`). If the memo's disk gives an error, or has not answered for `disk_timeout`, the write fails, and later ones fail without being sent. Reads go on through the peer.
- At a meeting, a node that finds writes which its peer made alone for it becomes outdated (`forgot_being_guest`). That now matters only if the memo was restored too.
- `init` and `status` say when the memo and the data share a disk, also through partitions, LVM or RAID. `status` says when writes are being refused.

No node could acknowledge such a write rightly. With it or without it, the failed disk has the same bytes, and after a restart in a cut the node must serve in one case and must not in the other.

## Tests

- Simulator: `a_node_with_one_disk_refuses_writes_when_that_fails_and_never_reads_older_data`, `a_guest_waits_out_a_slow_memo_and_writes_again_once_a_failed_one_is_back`, `a_guest_that_has_forgotten_its_sales_learns_of_them_at_the_meeting`. Random schedules now also fail the memo's disk, or hang only its syncs.
- Real processes: `a_node_whose_memo_fails_with_its_data_refuses_writes_and_serves_nothing_stale`, `a_node_whose_memo_hangs_with_its_data_refuses_writes_and_serves_nothing_stale`, `init_and_status_say_when_the_memo_and_the_data_share_a_disk`, and the drill's `only-disk`.

Each test was seen to fail: the simulator's with the fix taken out, and the incidents on fd06d48. `only-disk` was not run without the fix.

The review's `guest-with-one-disk.py` is wrong: it expects a write to be acknowledged while the memo cannot be saved, and that write now gets EIO. When it demands the new data only after an acknowledgement, it fails on fd06d48 and passes on 4758c70.
If only the data disk fails, the write is acknowledged, and the read after the restart and the cut gets an error, not the older data.

## Cost

Availability: a node with one disk refuses writes when that fails, where it used to make them through its peer. If the disk hangs, the first error comes after twice `disk_timeout`: once for the data, and once for the memo. Each batch of writes through the peer waits for a sync of the memo on both nodes. That was not measured.

## Changed tests

- The drill's `bad-disk` now puts `data/` on a second disk, and demands what it did. Its former layout is the new `only-disk`, which demands a refusal of each probing write, reads without error, and no stale read after a restart *without* the peer, which `bad-disk` never dared.
- The drill's checker has one more excuse: EIO for a write on a node whose only disk has failed, or has hung for 5 s, until 2 s after it is back. That layout also occurs in `late-hang` and `lost-writes`. It covers no other error, and no read, timeout or lost connection (`a_dead_disk_that_has_the_memo_too_excuses_refused_writes_and_nothing_else`).
- The oracle excuses `DiskFailed` for a write through the peer once the memo's disk has given an error, or has hung for `disk_timeout`. In return it no longer forgets a guest's writes when a memo was late.
- `a_disk_that_fails_is_left_out_until_it_is_repaired_and_its_node_restarted` now has only `data/` on the failing disk, and is otherwise unchanged. Its former layout is `with_the_whole_directory_on_that_disk_its_clients_read_through_the_peer_and_cannot_write`, which demands EIO and current reads.
