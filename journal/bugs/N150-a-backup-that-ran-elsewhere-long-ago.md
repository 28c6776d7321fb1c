# N150: A backup that ran elsewhere over 16 starts ago loses what it learnt there

Status: fixed
Found by: a review of what [N142](N142-an-old-disks-note-is-dropped.md) had left.

## How it shows

A node's backup is started on a spare machine, and gains a fence or a loss there. The node itself is then started 16 times or more, and is given that disk. The fence and the loss are dropped.

## Cause

A memo kept its first run and its last 16. It took a note from between them for its own past, if that came from the same first run.

## Fix

A memo takes a note for its own past only if it still has that note's run. Any other note is joined to it, so no number of starts drops a fence or a loss.
It keeps its last 64 runs, so that a plain backup is seldom joined, and no longer keeps its first.

## Tests

`a_backup_that_ran_elsewhere_many_starts_ago_keeps_its_fences` fails without the fix. `a_backup_from_many_starts_ago_brings_back_no_lifted_fence_or_accepted_loss` shows that a plain backup brings back no fence after 63 more starts,
and `one_start_more_and_the_fence_is_back_until_it_is_lifted_again` shows the cost below after 64.

The fix had left three tests at 18 starts, which had been chosen to pass the old limit of 16. `a_cloned_disk_does_not_outrank_the_memo_or_change_the_fences_and_the_log` and `an_old_disk_keeps_its_fences_and_losses_however_often_its_rebuilt_server_has_started` now make 66, with the same checks.
`a_backup_from_many_starts_ago_brings_back_no_lifted_fence_or_accepted_loss` cannot pass the limit any more, because that is the behaviour which the fix gave up. It went from 19 starts after the backup to 63, with the same check.

## Cost

A plain backup whose node has been started 64 times or more since brings back the fences that have been lifted since, and fences the holders that it names and the memo does not ([N147](N147-an-old-disks-holders-are-forgotten.md)). `hold --unfence` ends that.
It can also bring back a loss whose acceptance the memo has forgotten. A memo that an older version kept has only its last 16 runs to begin with.
The memo has nothing left that tells such a backup from one that ran elsewhere, so it keeps the fence and shows it.

The memo grows by up to 600 bytes. No format changes, since the list has always had its length before it.
