# T243: A backup through nbdkit is torn

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

QEMU read `NAME@now` through nbdkit's `nbd` plugin, lost its connection and reconnected. Its image mixed two moments.

## Cause

nbdkit sends `NBD_CMD_DISC` when its own client's connection breaks, so the backup passed for finished.

## Why the checks missed it

Their relay knew nothing of NBD.

## Fix

A disconnect by a process called `nbdkit` counts as a hang-up, as in [T202](T202-a-backup-through-a-relay-is-torn.md). To treat every client so would fail any program that reads one part of `NAME@now`, disconnects, and reads another. So a relay of this kind whose process the node cannot see is left of K35. A filter that reads a header first still tears a backup, which is open as [T246](T246-a-backup-through-an-nbdkit-filter-is-torn.md).

## Test

`a_backup_that_reconnects_through_nbdkit_gets_no_later_moment`.

## Cost

For an hour, each backup through that nbdkit must begin where the last began. That is open as [T249](T249-a-read-through-nbdkit-fails-the-next-backup.md).

## The fix of 0.4.0

[`NAME@now` is read from its start](../backups.md#read-from-its-start), whoever relays it. No process is told by its name any more.
