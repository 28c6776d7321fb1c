# T202: A backup through a relay on the node is torn

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

`qemu-img convert` read `NAME@now` through a relay. The far connection was reset, QEMU reconnected, and the image mixed two moments.

## Cause

A local client that closed its socket passed for one that had finished.

## Why the checks missed it

They used no relay.

## Fix

After such a close, that program's next connection must begin reading where the last one began, as a new backup does. One that goes on elsewhere gets errors. A relay that forks for each connection still passes for a new client, which is left of K35.

## What else was tried

At first only `NBD_CMD_DISC` finished a backup. That broke programs that simply close their socket and back up again, as two tests do.

## Test

`a_relay_that_hangs_up_in_a_backup_gets_no_later_moment`.

## Cost

A program that closes a backup without `NBD_CMD_DISC`, and within an hour begins another at another place, gets errors.

## What an independent test of the fix found

A probe through the same relay used the note up, and so did a reconnection to a snapshot that read nothing, and then another reader of it. Only time ends a note now (`no_other_connection_finishes_a_snapshots_broken_backup`).
