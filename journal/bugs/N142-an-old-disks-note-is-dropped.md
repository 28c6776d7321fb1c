# N142: A rebuilt server forgets the fences and losses that its old disk names

Status: fixed
Found by: two readers of [N127](N127-a-volume-on-rebuilt-servers-is-shared.md).

## How it showed

A disk knew of a fenced client and of a loss that nobody had accepted. It went into a rebuilt server that had already run. Both were gone from `status`, and nothing said so.

## Cause

`Memo::or_newer` dropped the store's note if the memo was newer, or of another volume. `attach` always did. The next commit then wrote over it.

## Fix

A memo ends only what it has known.

- A memo that has never had a volume gives way to the note, as if the server had never run.
- A newer memo of the same volume drops the note only if its runs show that it comes from it. Otherwise it takes over the note's fences, open losses and missed writes, but for those that have been given up. So does `attach`.
- At first a memo also kept its first run, and took any older note with that run for its own past. [N150](N150-a-backup-that-ran-elsewhere-long-ago.md) has ended that.
- The note of another volume's disk stays in its store as it is, and does not count. It does once the node takes that volume, by an `accept` or by following a peer that has it. That `accept` does not end its losses, since it has not shown them.

## Tests

`an_old_disk_keeps_its_fences_and_losses_in_a_rebuilt_server_that_has_run` and `a_disk_of_another_volume_brings_its_fences_and_losses_only_once_it_is_accepted` fail without the fix.
`a_backup_does_not_bring_back_a_lifted_fence_or_an_accepted_loss` guards the exception. `a_fence_comes_with_the_old_disk_that_is_attached_to_a_rebuilt_server` covers `attach`. `an_old_disk_keeps_its_fences_and_losses_however_often_its_rebuilt_server_has_started` and `a_backup_from_many_starts_ago_brings_back_no_lifted_fence_or_accepted_loss` do so after 18 starts. All use real processes. None covers the following of a peer, or writes that are out of reach.

## Cost

No format changes. A loss of writes that were taken over in this way has no time. A fence that was lifted on another server, or in another life, must be lifted again. So must one on a backup from before the oldest run that the memo had when it was upgraded.

## What it left

[N147](N147-an-old-disks-holders-are-forgotten.md) and [N150](N150-a-backup-that-ran-elsewhere-long-ago.md) were gaps in this fix, and it caused [N154](N154-a-rebuilt-server-does-not-miss-its-audit-log.md).
