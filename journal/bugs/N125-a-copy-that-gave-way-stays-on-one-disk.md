# N125: what a copy has given up stays on one disk for good, and is not counted

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A stray file filled b's disk for a moment, so b gave up the surroundings of a divergence copy. Afterwards both nodes said that nothing was on one disk. a's disk was replaced, and the loser's database in the copy was then malformed on both nodes.

## Cause

[L15](L15-two-full-disks-and-a-copy.md) left those blocks on the first node only. Nothing told that node, nothing counted them, and nothing fetched them again.

## Fix

The pulse counts them among the node's holes, which the peer already keeps in its memo, counts as on one disk, and warns of with `PEER_BLOCKS_LOST`.
Once the volumes are level and there is room, the copy is fetched again (`regrow_a_copy`). A shrunk version goes on giving up whatever the volume overwrites, so a branch of it takes its place, and no format changes.
The room must be twice what is needed, `reserve` included, so that a disk which is nearly full does not go back and forth.

An independent tester found three faults in the first form of this fix, all while the blocks were being asked for. If the keeper's disk was new, the vain request was reported as a loss. The blocks were counted twice, and `promote --force` was refused.
A hole that is asked for again now stays the hole that it was, in all three.

## Tests

`what_a_copy_gave_up_counts_as_on_one_disk_until_there_is_room_to_fetch_it_again` checks the counts and the copy that comes back. `to_ask_a_new_disk_for_them_in_vain_is_no_loss_and_no_bar_to_a_promotion` holds those mends. Both testers' cases pass.

## Cost

The pair says `resyncing` while the blocks come back, and logs another `level`. If the disk fills again meanwhile, that is like any fetch of a copy that finds no room.
If the keeper's disk goes in spite of the warning, the copy says `COPY_UNREADABLE`, and no loss is reported, since the loser's own blocks are all there. A peer of an older release does not send the count.
