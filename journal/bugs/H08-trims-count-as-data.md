# H8: A trim in a cut counts as data, so the peer never catches up

Status: fixed
Found by: the review of fd06d48, and for trims in flight an independent tester of the core.

## How it showed

After `fstrim` during a cut, the other node had one block to fetch and 140 MiB free, yet said `DISK_FULL` and stayed behind.

## Cause

A fetch asked for room for every missing block, trimmed or not.

## Fix

The leader counts the blocks with data among its marks as it sends them, and among its writes in flight, and a diverged follower leaves out its own trims. Both do so a slice at a time. [N2](N02-a-copy-of-trims-fills-the-disk.md) is the same for copies.

## Tests

`short_trims_in_a_cut_need_no_room`, `a_trim_that_a_cut_interrupted_does_not_keep_a_small_disk_from_getting_level` and `a_diverged_nodes_own_trims_need_no_room` in the simulator.
All three fail on fd06d48, and the original case now becomes level.

## Cost

Each run of marks costs a look at the map. A follower that has trimmed real data counts too few, and then finds the disk full during the fetch, with its reserve untouched. A trim of a single block still counts as data.

## Attempts that failed

Taking the follower's trims off all that it was missing also left out the leader's new data in the same blocks, so a fetch began that could not fit. An independent tester found that.
`a_fetch_does_not_begin_if_the_peer_has_too_much_data_where_this_side_trimmed` fails on it.
