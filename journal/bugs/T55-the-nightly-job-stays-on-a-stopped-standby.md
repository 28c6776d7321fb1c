# T55: The nightly job backs up a standby whose daemon is down

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

It exited 0 there each night, and no backup had a sale since the stop.

## Cause

T14 was fixed only for a running node. A stopped one gave a new file with a warning.

## Why the checks missed it

They demanded that.

## Fix

A stopped node needs `--salvage` for a new file too. A data disk without the rest of its directory does not,
since no job runs there. Copies and fit snapshots are exported as before.

## What else was considered

Refusing only if the other node answers would spare a cold backup, but would still back up a standby that is
both stopped and cut off.

## Test

`an_export_is_refused_unless_its_node_knows_that_it_is_current`, and the chain in `nightly.rs`.

## Cost

A cold backup needs a snapshot from before the stop, or `--salvage`, which only warns of unreadable blocks.
