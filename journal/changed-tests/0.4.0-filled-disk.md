# Changed tests of 0.4.0: a disk that did not fill

`room::a_full_disk_keeps_a_sale_that_only_a_copy_has` failed with the shipped patience, as it did with 4 of 40 values of `TWINVOL_SIM_SHIFT`. It never came to its check: the disk did not fill.

The test took the free space away once, and then wrote until a write failed. If the backup had format 8 already, the store gave back 88 blocks of its log and map, and all 126 writes fitted.

It now takes the free space away before each write. The seed and the checks are the same, and the disk is fuller. It passes with 60 shifts and each patience.

## The package's stand-in for systemd

`packaging/check-upgrade` failed since the package also restarts the backups' units: its `systemctl` listed the daemons' units for any pattern. It now lists them only for their own.
Its checks are the same. [Somebody else found it stricter](0.4.0-second-check.md).
