# T10: `export` replaces a newer backup with an older one

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Exit 0 after an old snapshot, a file that came meanwhile, a daemon of 0.1.0, or a stale yes to `accept --backups`.

## Cause

Silence counted as soundness, and the target was judged only at the start. No test changed either during an export.

## Fix

The target is judged when it is replaced, an old daemon by its report, and a yes by what it was shown.

## Test

`a_standby_in_a_cut_replaces_no_backup_by_a_snapshot_or_through_an_old_daemon`, in which a relay plays 0.1.0,
`a_backup_that_is_written_during_an_export_stays` and `a_yes_to_take_the_backups_does_not_outlast_its_outage`.

## Cost

An export fails if its file is written meanwhile. Beside a daemon of 0.1.0, not even the seller replaces a
backup in a cut.
