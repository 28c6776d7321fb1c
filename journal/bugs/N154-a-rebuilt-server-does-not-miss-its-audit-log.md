# N154: A rebuilt server that gets its old disk does not say that its audit log is gone

Status: fixed
Found by: a review of the fix of [N142](N142-an-old-disks-note-is-dropped.md), which caused it.

## How it showed

A server was rebuilt, with a new audit log, and joined its peer. Its old data disk then went back in. That disk had witnessed the old log, but there was no `AUDIT_LOG_BROKEN`.

## Cause

A store that has run on another machine forgets its anchor in the log ([N46](N46-a-disk-that-has-run-elsewhere.md)). That was done for every note that is joined to a memo, and N142 began to join this one.

## Fix

The anchor is forgotten only if the note is newer than the memo, as before N142, or has a run in common with it. Such a note is of a backup that has run elsewhere.

## Tests

`an_old_disk_tells_a_rebuilt_server_that_has_run_that_its_audit_log_is_gone`, with real processes, fails without the fix.

## Cost

A backup that ran elsewhere, and is from over 64 starts ago, has no run in common either. It raises the warning though the log is whole.
