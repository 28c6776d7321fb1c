# L16: a copy that is made while diverged stays on one disk, and dies with it

Status: fixed
Found by: the review of fd06d48.

## How it showed

`promote` in a cut set ten sales aside. The link returned, the pair stayed diverged, and that node's disk died. The sales were gone, though the link had been up for ten seconds.

## Cause

A copy is fetched as its differences from a version that both nodes have, and only a level pair's volume was used for that.

## Fix

In a diverged pair, one node's volume and the other's whole replica are such a version too. The node that lacks a copy asks for it once its replica is whole (`WantBesideReplica`). The other branches its volume, and
says so among its writes (`BranchReplica`), where the asker branches its replica. The survey and the fetch are as before. No branch is ordered while a decision is under way, since that ends the feeds; a survey that has begun
outlasts it. Copies of writes in flight are fetched in the same way. Once both nodes have every copy, none counts as on one disk.

## Tests

In `diverged_copies.rs`: `a_copy_that_is_made_in_a_divergence_outlives_its_disk`, and `a_decision_or_a_cut_at_any_step_of_that_fetch_leaves_the_copy_right`. Both fail without the fix. The original case passes.

## Cost

Protocol 13 has three more messages. A diverged node now spends room on such copies, though never its reserve. Blocks that a copy shares with the replica are not freed when the replica is given up.

## Changed tests

The simulator's oracle took a copy that became complete on a diverged node for the volume that this node had just left, since nothing else could complete one. It now does so only if the node has switched in that turn.
A copy that is merely fetched is held to what was expected of it before, and every real switch is judged as it was. Without this change the oracle put the winner's volume in place too early, and failed about 1 schedule in 2,000.
