# T69: A promote while the peer catches up leaves a needless `COPY_UNREADABLE`

Status: open
Found by: an independent test of snapshots.

## How it showed

Both nodes called a copy unreadable, although another copy had all of its sales. Nothing is lost.

## Cause

The peer sets its half-fetched replica aside as a partial copy. That names no writes, so nothing can prove that the whole copy has them.

## Fix

None was tried. Dropping the replica at once would put its sales on one disk until the whole copy has arrived, as in [T2](T02-an-import-drops-the-peers-sales.md). The partial copy needs to keep its tip, and to end once a copy that contains it is on both disks.

## Test

T69 in `testing/open-bugs/scripts.txt`, expected to fail.
