# Q371: `prune` removes the last backup before an import on a node of 0.3.0

Status: fixed, once this release has met the node that imported
Found by: an independent tester.

## How it showed

In a mixed pair, the old node imported an image, and its copy was released. The new node restarted without its peer, and its next backup claimed to follow the last. A prune removed that.

## Cause

An earlier release does not mark an import's generation. Without the copy, only the peer's word at each meeting told of it, and that was kept in memory.

## Fix

The node notes that word in its store, before it switches to the imported volume (`versions/importing.rs`). Earlier releases pass over the note.

The other way was to have `prune` search the audit log whenever a tip has a new generation. A log shows a peer's import only as a `switch`, so each resync would keep a backup for good.
For that reason one case was left to [Q411](Q411-a-prune-removes-the-last-backup-before-a-forgotten-import.md): both nodes ran 829a8b69 for the import, its copy was released, and the other node is upgraded and backs up before the two meet again.

## Cost

One small note.

## Test

`the_last_backup_before_an_import_of_the_last_release_outlasts_a_restart_and_a_prune`, in `make test-rolling`
