# Q411: `prune` removes the last backup before an earlier release's import that the sender does not know

Status: fixed, if the sender's audit log has the import or its copy
Found by: a review, as the rest of Q371, and an independent tester.

## How it showed

This release sent a backup. Both nodes then ran 829a8b69, one imported, and the copy was released. The other was upgraded and backed up alone. A prune removed the first backup.

The same followed if a node of 0.3.0 imported a second time and lost that divergence, or if both disks were replaced in turn beside it.

## Cause

The sender had no note of the import, so its record claimed to follow the last. `prune` searched the audit log only if one of the two records had no lineage.

## Fix

It now searches the log at each new generation, for narrower signs (`prune/imports.rs`):

- an `import` that made a copy, unless it was a restore;
- a `copy` that no decision accounts for, and then a `switch` to a generation that is not marked.

A `switch` alone is no sign, since each resync would keep a backup for good. So a case remains: the copy is made and released in a cut, and the sender never lists it.
An independent tester showed another: the sender's server was replaced after the import, so that its log has only a `switch`.

## Cost

`prune` reads the end of the audit log once for each backup with a new generation.
A backup can stay until `--drop` for each new generation in the hour after an import, or if that part of the log is damaged.

## Test

`a_backup_stays_if_an_earlier_builds_import_lies_between_two_of_this_release`. Expected to fail: `a_backup_stays_if_an_earlier_builds_import_has_left_no_copy`.
