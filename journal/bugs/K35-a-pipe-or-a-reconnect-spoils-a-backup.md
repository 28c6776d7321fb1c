# K35: A pipe can spoil a chain, and a reconnect tears `NAME@now`

Status: fixed; what is left is open as [Q261](Q261-a-tool-keeps-its-first-answers.md) and [Q262](Q262-a-pipe-replaces-a-chains-base.md)
Found by: a review of the documents.

## How it showed

It is known from reading.

## Cause

`export` cannot see where a pipe leads. NBD has nothing that tells a reconnection from a new client.

## Fix

The manual's nightly recipe now restores and compares before it releases the older snapshot. That catches a
spoilt chain in the night on which it is used.

The node notes each open backup in `open-backups`. If its connection breaks, that client's next one to the same
name fails its reads. A remote client is remembered for an hour, since its address is also the next night's.
Still open: one that reconnects later than that, and a crash before the note is written or while it cannot be.

## What else was considered

Weighed, and not built: keeping an instant for each process or address makes a backup server's later backups
old, and refusing a process that is older than the daemon shuts such a server out after each restart.

## Test

`a_backup_that_reconnects_is_not_torn`, which failed before, `a_restart_fails_each_retry_of_a_programs_backup`,
`each_recipe_gives_the_volume` and `the_manuals_check_fails_on_a_chain_that_a_pipe_has_spoilt`.

## Cost

The check reads the whole volume. A program that begins its broken backup anew fails for two minutes, and so does
any backup from a remote client's address.

## What an independent test of the fix found

At first only one connection failed. nbdkit's retry filter got through with its second, a probe used the note up, and a
remote `nbdcopy` renewed it with each failure. Now the note ends two minutes after the first error. A reconnection while
the old connection still seems open looks like a second backup, and is not caught.

## The fix of 0.4.0

The notes are gone: [`NAME@now` is read from its start](../backups.md#read-from-its-start). What is left are two limits. A pipe to a new file looks like one over a chain's base, so only a restore shows that. And a tool that asks a new
connection for everything again looks like a new backup. One that keeps its map of holes is stopped by [U111](U111-a-backup-finishes-with-an-old-map-of-holes.md).
