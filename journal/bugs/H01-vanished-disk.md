# H1: Under systemd, a vanished data disk stops the database

Status: fixed
Found by: the review of fd06d48.

## How it showed

When the data disk left the bus, the daemon served through its peer, and systemd then stopped it, the mount and PostgreSQL. 2 of 40 sales went through.

## Cause

The unit had `RequiresMountsFor=` on `data`, and systemd stops a mount whose device has gone.

## Fix

The unit only wants that mount, and comes after it. The guide's line in `fstab` gives the same order for a volume with a hyphen in its name, whose mount the unit cannot name.
`ExecStartPre` refuses to start while a disk that is in `fstab` is not mounted, and systemd keeps trying.

## Tests

`guide::systemd_waits_for_the_data_disk_but_does_not_stop_the_node_with_it` asks systemd for the dependencies of the real unit and the guide's line. `guide::the_service_does_not_start_on_the_bare_mount_point_of_its_data_disk`
runs the unit's check. Both fail with the unit of fd06d48. The original check of the dependencies passes. In a guest with systemd, the kernel's client and the guide's steps, an independent tester passed 40 of 40 sales at 86e9e04, and 0 of 40 with the old dependency put back.
With the fix of [N65](N65-the-nbd-port-of-a-killed-daemon.md) on 4758c70 it was 40 of 40 again, and `attach` took the disk back.

## Cost

None. As before, a node that starts without its data disk serves nothing until the disk is there.
