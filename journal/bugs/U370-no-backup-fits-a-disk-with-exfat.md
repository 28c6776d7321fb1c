# U370: No backup can be sent to a disk with exFAT

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md#a-second-check-with-a-real-store), before any release had it.

## How it showed

`backup run` to a `file://` target on exFAT under FUSE said "Operation not permitted". That is a likely disk for the first backup to travel on.

## Cause

An object got its name by a rename that spares what is there, or else by a hard link. Such a file system has neither.

## Fix

There it looks first, and then renames. Two prunes that start in the same instant could both take the lock on such a disk.

## Test

`the_first_backup_fits_a_disk_with_exfat`, which failed before.
