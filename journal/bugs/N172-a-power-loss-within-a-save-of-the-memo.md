# N172: A power loss within a save of the memo passes for a restore

Status: fixed
Found by: an independent tester of the first fix of [N149](N149-a-restore-after-a-power-loss-took-the-stamp.md). No release has this bug.

## How it showed

Node a was down. Node b had been idle for over a second, took a sale, and lost power between the memo's write and its sync, after its file system had committed its journal.
After the reboot it said `OLD_DISK` and sold nothing. When a returned, both reported a loss, though nothing was lost.

## Cause

The memo's new time was durable, and its new slot was not. The stamp would have shown that no save was missing, but it counted only in the boot that set it.

## Fix

The stamp is synced in each save, and counts in any boot. N149 has the rule and its cost.
A start also makes the stamp anew if it does not count and the memo is above suspicion, since the first save can be torn too.

## Tests

`a_power_loss_within_a_save_of_the_memo_is_no_restore` starts a real daemon under another boot's id, and fails without the fix. `a_start_makes_a_stamp_for_its_first_save_to_be_torn_beside` covers the start.
The first case was run again on ext4 and XFS, with a forced shutdown of the file system within the save.

## What it cannot do

The alarm is still raised if someone deletes or touches the stamp alone under a running node, and the very next save is torn. A restore that does the same to the stamp leaves the same memo and stamp.
