# N123: A backup that is written over a node's files goes unnoticed

Status: fixed
Found by: a review of the limits that [N110](N110-a-server-rebuilt-with-an-empty-data-disk.md) and the guarantees admitted.

## How it showed

Node a was down. Node b was backed up, sold alone, and was restored over its own files: either all of them with `rsync --inplace` and without their times, or only the memo, beside a new data disk.
When a returned, health was OK, and those sales were gone. In the first case b also served the old volume before they met.

## Cause

Such files keep their inodes and birth times, and the seal is skipped. The documents said that this leaves the same bytes as a node that sold nothing. It does, but not the same times: the memo's file has changed later than twinvol last saved it.

## Fix

A slot's sequence number is now the time of its save (`directory/memo.rs`). At a start, the newest is held against the file's own times, with a second to spare.

- If the inode has changed since, the file is replaced by a copy. Its new birth time outlasts later saves and restarts, and a peer that was down reports a loss, by the rule of N110.
- If the file has also been written since, the seal is broken. The store then counts as copied, so the node serves nothing alone, and `export` of the stopped node knows that too.
- A running node saves its memo again within a second if something has touched the file, so that a `chown` costs nothing.

A save gives no time if the clock is behind the last save's, or the file system's clock is ahead of it. No format changes: an older version only counts on from the number that it finds, and all but one in 1,024 of such numbers give no time.

## Tests

With real processes, `a_restore_of_only_the_files_that_differ_without_their_times_is_recognised` and `a_server_that_is_written_over_is_a_loss_beside_a_node_that_was_down` fail without the fix.
`a_memo_that_is_touched_under_a_running_node_is_no_backup` and `a_file_that_was_written_over_is_told_by_its_time_unless_its_sequence_gives_none` guard against false alarms.

## Cost

An idle node looks at one more inode each second. A `chown` of a stopped node's memo reports a loss if the peer has been down too, as that of its data already did. Since [N173](N173-a-touched-memo-stops-the-sales.md) that is so only if the stamp is touched too.
At first, a last save whose time reached the disk without its bytes, or over a second late, looked like a restore. [N145](N145-a-memo-that-failed-passes-for-a-backup.md) has mended that.

## Changed tests

Three helpers, in `rollbacks.rs`, `two_lives.rs` and `memo.rs`, stood for a machine's snapshot by writing the old memo over the file. That is now found out, and a test cannot set an inode's time back.
They now use `roll_back_memo`, which puts back the same memos under sequence numbers that give no time. No assertion has changed, and the node has as little to go by as before.

`a_memo_that_is_touched_under_a_running_node_is_no_backup` at first touched the file once. That could fall within a second of an ordinary save, and then rightly caused no other, so the test failed now and then. It now touches until there is one.

## What it cannot do

Take a node that is stopped just after a save, and one that sells on and then has that save written back while its clock shows the same second. Both have the same bytes, inodes and times, and the first must need no operator. The same holds at any time for a save that gives none.
On a file system without birth times, the finding lasts only until the daemon stops, and copied data files are not recognised at all.
