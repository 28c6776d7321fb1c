# N141: A node lets go of deleted files that have blocks which its peer cannot read

Status: fixed
Found by: a review of the fix of [N118](N118-both-nodes-let-go-of-their-files.md).

## How it showed

A block had rotted unread on one node of a level pair, and the other's files were deleted. That node closed them within a second, and with them the only good instance of the block. It would do the same with the surroundings of a copy that the peer had given up for space.

## Cause

A level pair was taken to have everything twice.

## Fix

Before a node asks for leave, the pair does what `verify` does: both read their volumes and copies, and mend each other. Leave is then refused while the peer lacks more blocks than this node has lost itself (`Session::ask_for_leave`). The node says `DISK_DISPLACED` meanwhile.
An independent tester found that the reading was skipped if the files left `data/` a second time in one session. The node now forgets it when they come back. `files_that_leave_a_second_time_are_read_again` fails without that.

## Tests

`deleted_files_are_kept_open_until_they_have_mended_what_has_rotted_on_the_peer` has real processes, and fails without the fix. `the_node_that_has_kept_those_surroundings_gets_no_leave_to_give_up_its_disk` runs in the simulator.

## Cost

The node lets go, and an `attach` that waits for it goes on, only after a whole `verify`, which begins again in each session. If the link fails before that, lone sales go to the displaced files, with health ERR.
While the peer has no room for a copy's surroundings, the files stay open until they are put back, that copy is released, or the node is restarted. No format changes.
