# T43: One bad sector in the memo stops every start, and one read error under a copy fails the disk

Status: fixed
Found by: an independent test of the store.

## How it showed

Each start exited with "cannot read .../memo", even if the sector was padding. And 0.7 s of read errors under the map of a large copy stopped all sales.

## Cause

The memo's file was read in one piece. A copy's parked marks were read once, where a page of the map is tried for a minute. No check failed reads of either.

## Fix

The memo is read again by pages, and a page that stays bad is written over. If it may have held the last save, and the stamp does not vouch for the one that was found, the node runs with `MEMO_LOST`. More than 16 bad pages still stop the start.

Marks, pages and the sweep's cells now share one rule (`io/retries.rs`). Wrong bytes in any of them used to fail the disk at once, and are now read again for 2 s.

## Tests

`no_bad_sector_passes_an_older_memo_off_as_the_last`, and `reads_that_fail_or_lie_for_a_moment_only_delay_parked_marks`.

## Cost

A request that needs a ruined page waits 2 s before the disk fails.
