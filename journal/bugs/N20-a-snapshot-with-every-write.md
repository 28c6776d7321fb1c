# N20: a data disk that is rolled back to a snapshot with every write diverges

Status: fixed
Found by: an independent tester.

## How it showed

A node sold in a cut, its data disk alone was snapshotted, and the link healed. Before the node wrote again, the disk was rolled back. The pair diverged, and the node gave EIO until a `resolve`. Nothing was lost.

## Cause

The fix of [R9](R09-reused-write-numbers.md). The snapshot had the lone generation open, and nothing showed it to be a backup, since it lacked no write. The peer had that generation, so its numbers seemed to have been used twice.

## Fix

The memo names the oldest of the lone generations that were last closed. A store that still has that one open closes them again, at a start or an `attach`.

## Tests

`a_data_disk_that_goes_back_to_a_snapshot_with_every_write_needs_no_operator`, in the simulator, with and without a sale on the peer. It was seen to fail without the fix. The original case, with real processes, now ends `connected`, also with `attach`.

## Cost

The memo has one more field, under the unreleased format 2, and is saved when a feed closes a generation. Nothing waits for that save, so a crash in that moment, followed by such a rollback, can still need a `resolve`. Speed was not measured.

## Changed tests

`no_number_of_crashes_evicts_a_doubt_copy` demanded a node without problems straight after a power cycle. It passed only if its reads happened to outlast the meeting, since until then the node rightly says that it was down. It had failed so once before, and did again with this fix. It now waits for `connected`, and its assertions are unchanged.
