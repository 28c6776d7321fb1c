# N1: Some 70 flaps in one resync ruin both stores

Status: fixed
Found by: an independent tester of the core.

## How it showed

A node was catching up, its client wrote through the peer, and the link was reset again and again. After 70 to 90 resets every meeting failed. After a restart both nodes called their stores damaged, and advised an empty directory. fd06d48 does the same.

## Cause

A cut can leave a forwarded write on the leader only. The follower's next generation cannot name it, so its stamp stays in the leader's tip until one of the leader's own clients writes. A tip of more than 64 stamps counted as unsound, on the link and on the disk.

## Fix

When a feed starts, a tip of more than eight stamps is folded into one, by a generation without data (`Versions::fold_tip`). The limit of 64 now applies only to what the peer sends, so no count makes a store damaged.

## Tests

`a_hundred_flaps_in_one_resync_that_each_catch_a_write_of_the_follower_do_no_harm` in the simulator, which was seen to fail without the fix.

## Cost

The fold counts as a write of the leader's volume. If the leader has no other, and the follower writes alone before it has switched, the pair diverges without need. That takes eight such flaps in one resync.
