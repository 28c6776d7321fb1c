# Q41: A late write of a killed prune, or two prunes on a lax store, leave nothing that restores

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

A record of a killed prune landed while the next one merged. That one exited 0, and no backup could be restored. So it went with two prunes on a store that ignores `If-None-Match`.

## Cause

`save_json` dropped the answer to its conditional write, and nothing tested the store. Prunes also shared `kept/data`, so a late deletion could hit an object that the next had reused.

## Fix

After a refused write, the object is read back and compared. A prune writes its lock twice, and refuses to run unless the second fails. Safety no longer rests on the lock: see [the ledger](../prune-ledger.md).

## Cost

A store that ignores the header cannot be pruned. The merged layer of a killed prune is written again. A sender lists the target once more for each backup.

## Test

`no_write_of_a_killed_prune_spoils_the_next`, `a_store_that_overwrites_is_not_pruned`, `a_sender_does_not_take_another_object`, and the seeded `senders_and_prunes_with_late_doubled_and_lost_requests`.
