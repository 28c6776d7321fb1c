# N149: A restore goes unnoticed if a power loss has taken the memo's stamp back

Status: open
Found by: a review of what [N145](N145-a-memo-that-failed-passes-for-a-backup.md) had left.

## How it shows

A node is backed up, sells alone, and loses power within half a minute. Before it starts again, the backup is written over its files without their times, and `memo-stamp` is skipped. The sales are gone, and no loss is reported.

## Cause

The stamp is not synced, so it may again name the backup's save. The memo's late time then passes for a write of the node's own that failed.

## Why it is open

Two rules were considered, and neither was tried. A sync of the stamp would add a commit of the file system's journal to every save, and so to every reply.
To distrust a stamp from an earlier boot would bring N145 back for a node whose memo fails at its first save, or as the power goes.

## Tests

`so_is_one_whose_stamp_a_power_loss_took_back`, with real processes, is expected to fail. It sets the stamp's time back by hand.
