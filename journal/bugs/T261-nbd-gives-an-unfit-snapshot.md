# T261: NBD gives an unfit snapshot as a backup once the link is back

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A cut-off standby's snapshot lacked an acknowledged sale. After the cut `export` still refused it, but `nbdcopy` of `depot@mon` succeeded on both nodes.

## Cause

The opening was refused only while the node itself refused backups.

## Why the checks missed it

They expected it: they read such snapshots by that name to check their contents.

## Fix

The flaw that was recorded with the snapshot decides. `copy-ID`, `mount` and `export --salvage` still read it.

## What else was considered

Refusing it after `accept --backups` too. But the operator has then said that this node's data is the best there is, so its own snapshots open, as before. `export` is stricter there, and needs `--salvage`.

## Test

`a_cut_off_standbys_snapshot_is_no_backup_and_its_name_means_the_sellers_only_to_a_backup`.

## Cost

A snapshot that was taken with a warning is refused even if the peer wrote nothing, as `export` refuses it.
