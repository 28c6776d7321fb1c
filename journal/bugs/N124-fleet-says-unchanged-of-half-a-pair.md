# N124: `fleet resolve` says that there is nothing to do when it sees half a pair

Status: fixed
Found by: the independent promise check, against O21.

## How it showed

One node of a diverged pair was down. `fleet resolve --all` gave `unchanged`, with "it is blocked, not diverged", and exited with 0. A script would have taken the fleet for resolved. Nothing was lost.

## Cause

Every condition but `diverging` counted as nothing to do, and `diverging` needs the answers of both nodes. `fleet release` made the same mistake about a copy that only the silent node has.

## Fix

Both commands say `unchanged` only if both nodes answered, or the one that did has its link. Otherwise the result is `failed`, with the reason.
An independent tester of that fix found two more such answers. So `resolve` also fails for a pair with a failed disk or a held replica, which may hide a divergence, and `release --older-than` for a copy whose age only one node gives.

## Tests

`a_pair_with_a_node_out_of_sight_is_not_said_to_need_nothing` and `a_pair_with_a_replica_or_a_copy_whose_age_only_one_node_gives_needs_attention` hold the fix.

## Cost

A command for the whole fleet exits with 1 while any node is down, as it already did while a whole pair was.

## Changed tests

`a_new_copy_with_an_old_date_is_not_released_for_its_age` expected `unchanged` while one node was stopped, although nobody could know that the copy was too young. It now expects `failed`. It also demands that no copy is chosen, since that would fail too, for want of the link.
