# T9: A move beside a bind mount loses closed files

Status: fixed
Found by: two independent tests of the installed service.

## How it showed

The move exited 0, and 23 to 50 of 50 closed files were empty or gone.

## Cause

Removing one mount was taken for the end of the file system, and the device was detached under the others. `busy_mount` had only a process in the mount itself.

## Fix

A file system has ended only once its device opens with `O_EXCL`. A move or a stop looks for other mounts in each namespace first. If the device is still busy after the unmount, it mounts again and refuses.

A halt cannot refuse. It drops the address and the units, syncs, and keeps the device until that is free. The next start on that node mounts the same file system, so a bind mount lives through a restart. A failed file system or a fenced device is not kept.

A runner that ends cannot keep a device. After 15 s it freezes the file system and shuts it down, so every write has either reached the volume or fails. A first draft did that at every halt, which would break a container at each failure of a unit. Unmounting the other mounts was not chosen, since their writers would go on into bare directories, as in T8.

## Test

`a_file_system_that_is_bound_elsewhere_stays`, `no_mount_takes_a_write_after_a_shutdown`, `a_service_whose_file_system_is_still_in_use`; installed, `bound_elsewhere`.

## Cost

More moves are refused. A failing service does not move while anything else, even a shell, uses its file system. A shutdown beside such a user takes 15 s longer.
