# N330: a power loss while carried commits are put back ruins the store

Status: fixed
Found by: reading the start, while writing the conversion.

## How it showed

A data disk lacks two or more commits that the memo carries, and the power fails during the start that puts them back. The next start refuses the store: "the store's commit log is damaged".

## Cause

All their blocks were written, and then synced once. A later head could land without an earlier one, for which it vouches. A head could also land without its data, and the memo may know that commit to be durable, so it was kept with those blocks lost. Format 6 at e75a101d has the same order of writes.

## Fix

What the disk has is synced first. Then each block is written durably, a commit at a time, with its head last. A conversion does the same for commits of format 6.

## Tests

`carried_commits_are_put_back_through_a_power_loss_at_every_step` failed after 4 steps without the fix. `commits_that_a_memo_of_format_6_carries_are_put_back_through_a_power_loss_at_every_step` has the conversion.
