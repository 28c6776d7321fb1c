# T206: `export --overwrite` replaces a memo that was moved

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

The memo was moved and linked as the runbook says. An export to its new path replaced it.

## Cause

A node's own files were known only by their names.

## Why the checks missed it

They tried only the usual names.

## Fix

They are known by their inodes too.

## Test

`no_export_replaces_a_memo_that_has_been_moved`.

## Cost

None.
