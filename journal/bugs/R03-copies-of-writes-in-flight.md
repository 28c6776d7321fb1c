# R3: a sale that passes for a write in flight stays on one disk, and goes with it in silence

Status: fixed
Found by: the review of fd06d48. An independent tester of the core found that merging stops without a word at 512 such copies.

## How it showed

A machine was restored to the moment of a sale, which went into a copy of writes in flight on one node. That node's disk was later replaced, and the sale was gone with no loss reported. `fleet release --all` would have destroyed it too.

## Cause

Such a copy was in neither the hello nor the memo.

## Fix

- It is listed, fetched, watched and released like any copy, and counts in `unmirrored_blocks` until both nodes have it. The listing says whether it is on one disk, is still arriving, or is lost.
- The catalogue keeps an index of the copies with which something may still happen, and a turn looks only at those.
- `fleet release` leaves these copies out, unless `--copy` names them or `--in-flight` asks for them.
- The memo lists them, so their number is bounded. At 384 health warns with `COPIES_PILE_UP`. From 512 on `auto_merge` stops, and a switch makes an ordinary copy. Merges and writes through the peer went on making them without limit, until a hello would have been refused for good. Now, from 640 on, writes in flight count as written, so the pair may diverge, and `resolve` asks for a release first. Sales go on throughout.

## Tests

- Simulator: `the_listing_says_whether_such_a_copy_is_on_one_disk_arriving_or_lost`, `hundreds_of_such_copies_do_not_slow_a_turn`, and `sales_go_on_past_the_limits_on_such_copies_and_health_warns_well_before`, which runs with a limit of 16.
- Real processes: `a_copy_of_writes_in_flight_outlasts_its_disk_and_fleet_release_spares_it_unless_asked`.

The simulator's three were seen to fail with their fixes taken out, and the incident on fd06d48. The original case now passes. The tester's storm of 500 flaps was not run again.

## Cost

The limit falls from 4,096 such copies to 512. A disk that goes before such a copy is mirrored raises a loss, even if its writes were never acknowledged. A merge that makes one moves its few blocks.
Each copy adds about 15 bytes and the node's name to the memo, which is hashed for each batch of replies; that was not measured. The protocol and the store's format change.

## Changed tests

- `a_sale_just_before_both_nodes_stop_outlasts_a_rollback_and_any_number_of_crashes` now demands the copy on both nodes.
- The oracle allows a divergence with one idle side while a node holds the most such copies that it may.
