# N35: A restore of the standby's data alone can raise a false loss

Status: fixed
Found by: the database drill, in round 17 of seed 270107.

## How it showed

The standby lost power just after a sale, and its data disk was restored. The seller lost power too. When they met, both said `WRITES_LOST`, of unknown size. No sale was missing.

## Cause

It comes from the fix for N10, which takes a peer for a restored machine if its memo lacks writes that the two shared. But a standby's memo could lack the other node's last second without having been restored.

## Fix

A node confirms a write only once its memo names it ([L21](L21-damage-to-the-last-commit.md#the-standby)), and tells of a switch only once its memo has that. So the seller's base has no write that the standby's memo lacks.
A memo that is late (`MEMO_LATE`) still can, and then has the same bytes as one that was restored.

## Tests

`a_restore_of_the_standbys_data_alone_is_no_loss_if_the_seller_was_down_too` was expected to fail, and now passes. `a_restore_of_the_standbys_data_alone_is_no_loss_at_any_other_moment` cuts the standby's power at 200 moments of a sale or a switch, and was seen to fail without the fix.
The database drill's seed was not run again, since its timing does not repeat.

## Cost

As under L21.
