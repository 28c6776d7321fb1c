# T249: A finished read through nbdkit fails the next backup

Status: fixed
Found by: an independent test of the fixes to fences and backups.

## How it showed

`qemu-io` read offset 1024 of `NAME@now` through nbdkit, and disconnected. The next two runs of `nbdcopy` through that nbdkit got I/O errors, and the node's log gave no reason. A spot read after a backup failed too.

## Cause

The fix of [T243](T243-a-backup-through-nbdkit-is-torn.md) caused it. Each disconnect by nbdkit counts as a hang-up, so a connection that begins elsewhere passes for the rest of a broken backup.

## Why the checks missed it

T243's test expects that error: its reader disconnects and then reads elsewhere.

## Fix

[`NAME@now` is read from its start](../backups.md#read-from-its-start), and nothing outlasts a connection. The spot read itself now fails, with the reason in the log.

## Test

`a_finished_read_through_nbdkit_fails_no_later_backup`.
