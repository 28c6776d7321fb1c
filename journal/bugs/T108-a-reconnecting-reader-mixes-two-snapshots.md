# T108: A reader that reconnects mixes two snapshots of one name

Status: fixed
Found by: an independent test of the clients.

## How it showed

QEMU read `depot@s`. The daemon restarted, `s` was taken anew, and the next read had the new data.

## Cause

NBD does not tell a reconnection from a new client.

## Why the checks missed it

No reader in them reconnected.

## Fix

That of [K35](K35-a-pipe-or-a-reconnect-spoils-a-backup.md), with its limits. A reader goes on if the name still means the same snapshot.

## Test

`a_snapshots_reader_that_reconnects_gets_no_later_one_of_that_name` failed before.

## Cost

As for K35.
