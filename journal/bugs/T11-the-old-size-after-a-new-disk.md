# T11: A new disk gives clients the size from before `grow`

Status: fixed
Found by: an independent test of the clients.

## How it showed

An export of half the volume exited 0.

## Cause

Only the store knew the grown size. No test opened a client before the new disk had caught up.

## Fix

The memo keeps the size too, in a new field.

## Test

`a_new_disk_or_server_gives_no_backup_of_the_size_from_before_a_growth`.

## Cost

Up to 10 bytes in the memo of a grown volume. The fix caused [T70](T70-a-foreign-spare-grows-the-volume.md),
and left [T56](T56-the-old-size-on-a-new-server.md).
