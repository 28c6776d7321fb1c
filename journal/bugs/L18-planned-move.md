# L18: The guide's planned move drops files, and exits 0

Status: fixed
Found by: the review of fd06d48.

## How it showed

With a forgotten shell in the mount, `systemctl stop nbd@nbd0` failed to unmount, detached the device all the same, and exited 0. A file that had been written and closed was not on the other node.

## Cause

Systemd goes on stopping a unit when the stop of a unit that depends on it has failed.

## Fix

The move is `umount /srv/depot && systemctl stop nbd@nbd0`, which refuses and keeps the hold. For every other way in which the client is stopped, its drop-in first writes out the cache: by the mount point,
and by the device, in case the file system is still mounted only in a container.

## Tests

`guide::a_planned_move_does_not_detach_a_file_system_that_is_in_use` and `guide::a_closed_file_reaches_the_volume_before_the_client_is_detached` take the commands from the documents, and run them on a real mount, without systemd.
Both fail with the documents of fd06d48. The original case needs a guest with systemd. An independent tester ran it there with the kernel's client: the move fails on a busy mount, and unsynced files survived three other ways of stopping. With the old drop-in the file was lost.
With the fix of [N65](N65-the-nbd-port-of-a-killed-daemon.md) on 4758c70, the move again failed on a busy mount, a bare `systemctl stop nbd@nbd0` kept the file, and a move there and back worked.

## Cost

None. An installation that followed the old guide needs the new drop-in.
