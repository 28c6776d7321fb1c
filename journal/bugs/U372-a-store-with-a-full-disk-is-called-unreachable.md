# U372: A store with a full disk is called unreachable

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md#a-second-check-with-a-real-store), before any release had it.

## How it showed

When MinIO's disk filled, the depot said "unreachable", or "keeps failing (400 IncompleteBody)". The tests had only filled a quota.

## Cause

The server stops reading a body that it cannot store, and resets the connection or blames the length. It never says why.

## Fix

Both errors tell the operator to check the store's room.

## Test

`a_store_whose_disk_fills_is_not_called_unreachable`, which failed before.
