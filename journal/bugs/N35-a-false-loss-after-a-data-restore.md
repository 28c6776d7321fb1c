# N35: A restore of the standby's data alone can raise a false loss

Status: open
Found by: the database drill, in round 17 of seed 270107.

## How it showed

The standby lost power just after a sale, and its data disk was restored. The seller lost power too. When they met, both said `WRITES_LOST`, of unknown size. No sale was missing.

## Cause

It comes from the fix for N10, which takes a peer for a restored machine if its memo lacks writes that the two shared. But a standby's memo may lack the other node's last second without having been restored.

## What is left

The standby's confirmation could wait for its memo, which would also close L21, at the price of another sync in each write. It has not been tried. The fix for N10 stays, since a silent loss is worse than this alarm.
`a_restore_of_the_standbys_data_alone_is_no_loss_if_the_seller_was_down_too` is expected to fail.
