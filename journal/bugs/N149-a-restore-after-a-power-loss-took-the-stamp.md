# N149: A restore goes unnoticed if a power loss has taken the memo's stamp back

Status: fixed
Found by: a review of what [N145](N145-a-memo-that-failed-passes-for-a-backup.md) had left.

## How it showed

A node is backed up, sells alone, and loses power within half a minute. Before it starts again, the backup is written over its files without their times, and `memo-stamp` is skipped. The sales are gone, and no loss is reported.

## Cause

The stamp was not synced, so it could again name the backup's save. The memo's late time then passed for a write of the node's own that failed.

## Fix

The stamp is synced in each save, after the memo and before the save is reported. So no power loss sets it back, whether of the machine or of the memo's disk alone.
It holds one line: the time of that save, the time at which the line was written, and since [N178](N178-a-stamp-vouches-after-a-clock-step.md) the save's sequence. The line is overwritten in place, so on ext4 its sync waits for no journal.

The stamp does not count if its inode has changed over a second after its line. A restore that kept the stamp's time, and not the memo's, went unnoticed without any power loss.
The exception is a stamp that is dated later than its line says, beside a memo whose last change was a plain write. A fault within the stamp's own save leaves that.
Without a stamp that counts, a late memo is a backup, by the rule of [N123](N123-a-backup-that-is-written-over-the-files.md).

The opposite mixture was a gap too. If a restore kept the memo's times and not those of `data/blocks`, and skipped the seal, the node served the old volume until it met its peer.
The seal is now broken if the memo has been touched, and the blocks written, after the memo's last save, and no stamp vouches for the memo. That caused [N173](N173-a-touched-memo-stops-the-sales.md).

## Attempts that failed

To save the sync, the stamp at first counted only in the boot that set it, and then only while its file system had stayed mounted. But every power loss is followed by both, so one within a save passed for a restore ([N172](N172-a-power-loss-within-a-save-of-the-memo.md)).

## Tests

These have real processes. `a_server_that_is_written_over_after_a_power_loss_without_its_stamp_is_a_loss` takes from an ext4 all that was not synced, and fails if the stamp only names its boot.
`a_restore_that_keeps_only_the_memos_times_is_recognised` failed before the first fix. `a_restore_that_keeps_only_the_stamps_time_is_found_out` and `a_restore_that_keeps_only_the_times_of_the_memo_and_the_stamp_is_recognised` cover the other mixtures.
`a_stamp_counts_after_a_slow_sync_or_a_power_loss_but_not_once_it_is_put_back` covers the stamp alone.

## Changed tests

The test that was expected to fail set the stamp's time back by hand, which also changes its inode. That is what a restore does, and not a power loss. It now puts the backup's stamp back with its time, since the line would give the newer one away.

The failed attempts had two tests for the power loss. One wrote another boot's id into the stamp, which no longer has one. The other set a whole disk image back, with what had been synced, which is a snapshot and no power loss.
Both are replaced by the first test above, with the same demand of `WRITES_LOST` on both nodes. The test of the stamp alone has the new lines, and a torn stamp in place of another boot's.

## Cost

Each reply waits for one more sync of a page, the third in a row. Between 7596207 and 59fde8f, one write in flight fell from 829 to 672 a second, and a saturated pair from 45,785 to 33,974 ([the figures](../cost-of-fixes.md)).
No release has the stamp, and an older version ignores it.

## What it cannot do

If a snapshot takes the memo's disk back, the stamp goes with the memo, and a backup of the same moment that is written over the data without its times goes unnoticed. That is X3 in [promises.md](../../testing/promises.md).
The memo's time is late there, and the failed attempts reported it. But take a node that idles from the backup's moment, takes a write, and loses power within the save, as in [N172](N172-a-power-loss-within-a-save-of-the-memo.md).
It too has the backup's contents under late times, beside an untouched stamp that names the backup's save. It has lost nothing and must sell, so no rule can serve both.
If the stamp cannot be written while the memo can, the sales go on, and the stamp may vouch for an older memo until a save reaches it.
