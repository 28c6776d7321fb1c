# U1: On btrfs, a shutdown beside a bind mount loses closed files

Status: fixed
Found by: a test of 0.3.0 against the systems around it, on two guests.

## How it showed

A program outside the service wrote receipts through a bind mount, without a sync. When the runner stopped, 15 of 19 were gone. A refused move blamed "a mount that no process shows".

## Cause

A file on btrfs shows a device number that is neither the disk's nor the one in `mountinfo`. The runner compared those, so it gave up before its sync, and found no other mount. That btrfs also has no shutdown.

## Fix

A mount is looked up in `mountinfo`. `service set` takes only ext3, ext4 and XFS, unless this node or a seller has that file system already. Any other is synced and remounted read-only, which holds for every mount of it, and raises `SERVICE_UNSAFE`.

## Test

`a_shutdown_keeps_each_closed_file`, `only_a_kind_that_is_shut_down`; installed, `btrfs`.

## Cost

No new service can be on btrfs. On one that is, the remount fails while an outside program has a file open for writing, which was [U72](U72-btrfs-takes-writes-after-its-shutdown.md).
