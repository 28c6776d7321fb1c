# N174: A power loss takes back a `chown` that the node has recorded

Status: fixed
Found by: an independent tester of restores. The last release has this bug too.

## How it showed

Node a was down. Node b's `data/` got a `chown -R` while it ran, and the power went 2.5 s later. Node b then said `OLD_DISK` and sold nothing. When a returned, both reported a loss, though nothing was lost.

## Cause

The node records the seal's new time in its store ([N111](N111-a-chown-stops-the-depot-later.md)). That record was durable, but the time itself was not, until the file system next committed its journal.

## Fix

The look that finds a new time syncs the seal (`Place::tend`), and tries again each second if that fails. The record does not wait for that sync, or a slow disk would make a clean stop miss it.

## Tests

`files_that_are_touched_under_a_running_node_are_no_backup_after_a_power_loss` takes from an ext4 all that was not synced, and fails without the fix. The first case was run again.

## Cost

Each touch costs one more sync. N111's limit remains: a node that dies within a second or two of the change may still take its files for copies.
