# N173: A `chown`, link or move of a stopped node's memo passes for a restore

Status: fixed
Found by: an independent tester of the first fix of [N149](N149-a-restore-after-a-power-loss-took-the-stamp.md).

## How it showed

Node a was down, and b was stopped. Its memo got a `chown`, or a hard link, or was moved and replaced by a symbolic link. Node b then said `OLD_DISK` and sold nothing. When a returned, both reported a loss, though nothing was lost.

## Cause

A clean stop wrote to `data/blocks` after the memo's last save, and N149 took that write for a restore's once the memo had been touched.
The loss is older. Since [N123](N123-a-backup-that-is-written-over-the-files.md), any change to the memo's inode counted as a restore, whatever the stamp said.

## Fix

A clean stop ends with one more save of the memo, so the blocks are no younger than that.
A stamp that is untouched, and names no later save, now vouches for the memo whatever has changed its file. So a `chmod`, `touch` or link of the memo alone costs nothing, also after a kill. That caused [N178](N178-a-stamp-vouches-after-a-clock-step.md).

## Tests

`a_stopped_nodes_memo_that_is_touched_alone_is_no_backup` and `a_memo_that_is_touched_with_its_stamp_or_moved_does_not_stop_the_sales`, with real processes, fail without the fix. The first cases were run again.
`a_moved_memo_is_no_loss_beside_a_node_that_was_down` was expected to fail until the second fix.

## Changed tests

Two unit tests changed only the times of the newest memo, beside an untouched stamp, and asked for an alarm. No save is missing there, so that alarm is this bug.
`a_file_that_was_written_over_is_told_by_its_time_unless_its_sequence_gives_none` now has no stamp, so it still tests the times alone.
`a_write_that_leaves_only_its_time_is_no_restore_but_one_that_takes_a_save_back_is` now puts the stamp back too, in the step that stands for a restore of both files. No assertion has changed.

## Cost

A clean stop takes one more save, for which it waits half a second at most.

## The second fix

A memo that is moved has no stamp beside it, so a peer that was down too reported a loss. The stamp that stayed behind the link now vouches for it, at one start, and is then removed.
If it stayed, it would later vouch for a backup of that moment too. A move to another disk makes a new file, which [N110](N110-a-server-rebuilt-with-an-empty-data-disk.md) reports in any case.

## What it cannot do

A `chown` of both the memo and its stamp is reported in the same way. Take a node that sells on, and then has both files put back with their times while a snapshot takes its data disk back. It leaves the same bytes and times, and has lost sales.
Such a `chown` or a move also gives `OLD_DISK` whenever the node wrote its blocks over a second after its last save. That is so after some crashes, and after a clean stop whose last save failed:
a tester got it with `chattr +i` on both files before the stop, and `chattr -i` after it. A restore that keeps the times of only those two files looks the same.
