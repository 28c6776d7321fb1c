# N171: A fence that an old disk brings is in no audit log

Status: fixed
Found by: an independent tester, who tried to break the fix of [N147](N147-an-old-disks-holders-are-forgotten.md).

## How it showed

A rebuilt server got its old disk back, at a start or by `attach`. The client that only that disk remembered was refused, but the log had no `evict`. That breaks O24. No data was lost.

## Cause

`Hold::keep_fences_of` fenced clients without recording an eviction. It had always done so for the fences that a note brings, and N147's fix added the note's holders.

## Fix

It records one eviction, with no asker, of the clients that the node had not fenced already. It records none on a volume that is not exclusive, since that keeps no fence.
`audit` now prints an eviction with no asker as "lost the hold". It used to add "to the other node", which is not true here.

## Tests

`a_fence_that_an_old_disk_brings_is_in_the_audit_log_once`, with real processes, fails without the fix.
`no_eviction_is_logged_on_a_volume_that_is_not_exclusive` fails if the entry is made on every volume.

## Cost

None. A fence that was lifted and that an old disk brings back has a second `evict`, because it has taken effect a second time.
