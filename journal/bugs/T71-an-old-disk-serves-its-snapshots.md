# T71: An old or foreign disk gives its snapshots as backups

Status: fixed
Found by: an independent test of the store.

## How it showed

`export --snapshot night -` exited 0 with another depot's volume, and `depot@night` read it too.

## Cause

A snapshot was judged only when it was taken.

## Why the checks missed it

No old disk in them had a snapshot.

## Fix

A node with such a disk opens no snapshot by its name, and exports none without `--salvage`. Nor does a
stopped node that is known to lack writes.

## Test

`another_depots_disk_gives_none_of_its_snapshots_as_a_backup`.

## Cost

A stopped node that is merely behind is refused too.
