# T8: A socket's program sells into the bare mount point

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

With `--start till.socket` and `Accept=yes`, a move exited 0. 5 and 3 confirmed sales were in neither the volume nor a copy.

## Cause

Stopping a socket does not stop what it has started. The address stayed until after the unmount, and root could write to the directory under the mount. Every scenario used PostgreSQL, which keeps files open and does not run as root.

## Fix

The directory under the mount is immutable, from `service set` and from each start of the runner. The address goes before the unmount. `service set` takes only services and targets. A depot that has another kind already still runs, and raises `SERVICE_UNSAFE`, as it does if files lie under the mount.

Following `Triggers=` was not chosen: it does not list the instances of an accepting socket, and does nothing about cron or a shell.

## Test

`only_the_bare_mount_point_is_protected`, `only_services_and_targets_are_taken`; installed, `bare_mount_point`.

## Cost

Sockets, timers, paths and mounts are refused. The mount point needs `chattr +i`, and nothing can change it on the standby.
