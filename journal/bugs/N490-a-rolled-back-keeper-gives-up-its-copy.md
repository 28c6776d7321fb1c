# N490: A keeper that is rolled back gives up its part of a copy too

Status: fixed
Found by: reading an attempt at [S9](S09-a-waiting-copy-fills-the-disk.md), which brought it.

## How it showed

`B` takes custody of a copy. The link is cut, and `B`'s whole machine is rolled back to before that. Both nodes then sell until their disks are full.
Each gives up the copy's surroundings: 30 of 32 blocks in the simulator. The loser's own blocks stay, and both nodes count the rest as unreadable, but its database can no longer be read.

## Cause

`custody.rs` in `experiments/copy-custody.patch` says that both may think they have custody, but never neither. That holds through crashes and cuts. But the count of handovers is on the keeper's disk, and an older count is a right to give up.
A meeting mends the count, and a restore that the node can see serves nothing alone until an `accept`. By the old rule, which went by the names, a rollback changed nothing.

## Fix

Handing a copy over was taken out again, before any release. It spared some sales on a full disk, but a promise about the copy got weaker for that. Two other options were not built:

| Option | Cost |
|---|---|
| Choose the keeper once, and let nobody give up before that | It ends the bug, since no earlier state has a right that a later one lacks. But custody could not follow the service, and a pair that has not chosen fails sales sooner |
| Give up nothing between a start and a meeting | A seller that restarts in a cut fails sales on a full disk. A rollback with the memory still gets through |

Once one node has given its part up, the death of the keeper's disk costs the same blocks with a single fault.

## Test

`one_node_keeps_the_whole_copy_if_either_is_rolled_back_in_a_cut`.
