# T164: The only writer raises a false `REPLICA_HELD`

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

After both disks had been full, a node that had every write said that a replica had "no blocks" that its volume lacked, and pointed to `promote`.

## Cause

It had begun to fetch a write in flight, and its peer's full disk ended that. Any listed replica raised the alarm. The simulator does not judge health.

## Fix

A replica without changed blocks raises none. It stays listed, since a write in flight can be a rolled-back sale.

## Test

`a_replica_with_no_changed_block_raises_no_alarm` fails without the fix.

## Cost

None.
