# N46: A backup that was started on a spare machine outranks the node's memo

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node's data disk died. Its backup was started on a spare machine, to look at it, and that disk was put into the node. With a clone of the disk, the node served yesterday's data and sold on it.
With any kind of backup it forgot its fences, and a fenced client overwrote the other node's sales. Its intact audit log was also called broken.

## Cause

The store's note had the later number, so it won. The mend in [N5](N05-another-depots-disk.md) kept only the memo's stamps, and only if the files were other ones.

## Fix

The memo lists the first and last number in each of its last 16 runs. A note with a later number wins only if it has the run of the directory's memo, up to that memo's number.
Otherwise the two have parted, and nothing shows which is this node's past. The directory's memo then stands, together with the note's stamps, open losses and fences. The store's anchor in the audit log is dropped, as with a new disk.

## Tests

`a_cloned_disk_does_not_outrank_the_memo_or_change_the_fences_and_the_log`, with real processes, fails without the fix. The tester's two cases pass. The fixture test of the notes reads a memo of each format.

## Cost

The memo has format 3, and is up to 200 bytes longer. One of format 2 is read. A memo that is restored from over 16 starts ago, beside its node's current data disk, now counts as parted. Its old losses and fences then come back, and the node may serve nothing until it has met its peer.

## Attempts that failed

At first a memo that was older than all of the note's runs counted as its ancestor. The same tester showed that a backup from before the upgrade, or one that was started 17 times, then still won. A second tester showed the same of any note with runs beside a memo of format 2.
`a_note_wins_only_if_it_shows_that_it_comes_from_the_memo` has these cases.

That tester also tried a snapshot from the last second before a crash. It has the memo's last note, but not the replies after it. So the writes that the memo names now count whenever the note is of a later run, unless they are in a copy or given up.
`a_note_of_a_later_run_does_not_drop_the_sales_that_only_the_memo_names` shows that.

A node's own disk that has been started on a bench, without its memo and its log, still raises `MEMO_LOST` and `AUDIT_LOG_BROKEN` when it is back. That is right: if both files were taken away for one start, and were then put back, every disk has the same bytes, and entries are missing.
