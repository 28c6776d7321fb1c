# Q215: A start beside a hung disk takes another file's lock for its own

Status: fixed
Found by: `a_node_that_serves_over_tcp_restarts_while_the_replaced_disk_still_hangs`, once.

## How it showed

A daemon was killed beside a disk that hung. Its successor said "another twinvol is already running", and ended.

## Cause

Found by reading, and not reproduced. The kernel skips lines of `/proc/locks` while locks come and go. If it skipped that of the dead daemon, a lock on the same inode number of another file system counted at once, and its holder was alive.

## Fix

Such a lock counts only if none of twenty readings shows the file itself.

## Test

`a_lock_on_the_same_inode_number_of_another_disk_does_not_count`.
