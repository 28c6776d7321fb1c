# T70: Another depot's spare disk grows this volume for good

Status: fixed
Found by: an independent test of the store.

## How it showed

The pair refused the spare. Once that was emptied, both nodes grew to its size.

## Cause

The fix of T11 wrote the size of whatever disk was in into the memo.

## Why the checks missed it

No foreign disk in them had grown.

## Fix

While the disk is outdated, the memo keeps the size that it had.

## What else was considered

Noting the lineage beside the size would need another field.

## Test

`another_depots_grown_disk_does_not_grow_this_volume`.

## Cost

None.
