# T108: A reader that reconnects mixes two snapshots of one name

Status: open
Found by: an independent test of the clients.

## How it showed

QEMU read `depot@s`. The daemon restarted, `s` was taken anew, and the next read had the new data.

## Cause

As in [K35](K35-a-pipe-or-a-reconnect-spoils-a-backup.md): NBD does not tell a reconnection from a new client.

## Fix

None has been tried. A local process could be remembered through the restart, and refused.

## Test

`a_snapshots_reader_that_reconnects_gets_no_later_one_of_that_name` is expected to fail.
