# Q49: `prune` fills the store, locks the depot out, or ends a restore

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

With room for one and a half backups, a prune failed and left the store full. Root's prune of a folder that root owns left files that the depot could not read. A prune ended a running restore of a backup that stayed.

## Cause

All merged layers were written before anything was deleted, and none was removed after a failure. Root looked only at the top folder's owner. A restore never read the records again.

## Fix

A prune removes first, in [the ledger](../prune-ledger.md), and then merges one backup at a time, deleting after each, and its own layer after a failure. Root becomes the owner of `sent/`.
A restore that misses an object reads its chain again, and goes on from that block.

## Cost

A merged layer is read back. **Still open:** a store that takes no write at all cannot be pruned, since the lock and the ledger come first.

## Test

`a_prune_needs_room_for_one_full_backup`, `a_restore_goes_on_through_a_prune`, and `root_prunes_as_the_user_who_sends`.
