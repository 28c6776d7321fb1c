# N93: A hung disk that answers after `umount --lazy` is taken back

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A disk hung, and was replaced as the guide says. It answered again between `umount --lazy` and `attach`. The node took it back through its open files, health was OK, and `attach` refused.
Later lone sales went to that disk, and a clean restart left them behind.

## Cause

Nothing compared the open files with those in `data/`.

## Fix

The gauge's thread compares them every second, and so does `attach` (`daemon/place.rs`). Files that have left `data/` count as a failed disk if the pair is level, or if they left while the disk hung.
Otherwise they may hold the only copy of some writes, and closing files that were deleted would destroy those. So the node goes on with them until the pair is level, says `DISK_DISPLACED`, and refuses `attach` with the next step.

This first let both nodes go at once ([N118](N118-both-nodes-let-go-of-their-files.md)).

## Tests

In `hangs.rs`: `a_hung_disk_that_answers_once_it_has_been_taken_away_is_not_taken_back`, `a_level_node_does_not_go_on_with_a_disk_that_works_and_was_taken_away` and `files_that_were_deleted_are_kept_open_until_the_peer_has_their_sales`. All fail without the fix.

## Cost

A disk that was unmounted and is mounted again needs an `attach`. So does a node whose directory is renamed while it runs, once the name is back. There are three more `stat` calls a second.
