# Q207: A reader of a snapshot gets an error as its node's disk fails, and again at `attach`

Status: fixed
Found by: an independent tester.

## How it showed

The link was up and the peer had the snapshot. Reads before and after went through the peer, but those of these two moments failed, and so did the night's backup.

## Cause

The nodes meet afresh at both moments. Reads of the volume waited for that, and those of snapshots, bases and copies did not.

## Fix

They wait too, while the node meets its peer or looks for it. **Cost:** with no peer, such a read fails up to 2 s later.

## Test

`a_snapshot_is_read_without_an_error_as_its_nodes_disk_fails_and_is_replaced`.
