# W5: backups from `NAME.ro` are torn

Status: fixed

## How it showed

Three of three copies that `nbdcopy` made under load had a last block that was newer than their first, and exited 0.

## Cause

The guarantees, the manual and an alert sent backups to `NAME.ro`, which is live. No export of NBD stood still.

## Fix

`NAME@now` gives each connection an instant, as `export` has, and the documents and `status` send backups there. See [backups](../backups.md).

## Tests

`stock_tools_copy_one_moment_from_the_export_for_backups`, and the others in `backups.rs`.

## Cost

An open backup keeps old blocks, until sales or a resync need their room.
