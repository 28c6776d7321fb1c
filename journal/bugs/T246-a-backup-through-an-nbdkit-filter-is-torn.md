# T246: A backup through nbdkit's partition filter is torn

Status: fixed
Found by: an independent test of the fixes to fences and backups.

## How it showed

`qemu-img convert` read `NAME@now` through a local nbdkit with `--filter=partition`, lost its connection and reconnected. It exited 0 with an image of two moments, in both of two runs. That breaks O31. 0.2.0 does the same.

## Cause

The filter reads the partition table at offset 0 on every connection. [T243](T243-a-backup-through-nbdkit-is-torn.md) takes a connection that begins where the last began for a new backup. Other filters that read a header, such as `luks` and `ext2`, were not tried.

## Why the checks missed it

T243's test used no filter.

## Fix

[`NAME@now` is read from its start](../backups.md#read-from-its-start). The filter skips from the table to its partition, and so fails at once. It works on a snapshot.

## Test

`a_backup_through_nbdkits_partition_filter_gets_no_later_moment`.
