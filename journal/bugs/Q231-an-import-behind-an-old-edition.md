# Q231: After a prune by 829a8b69, the last backup before an import still goes

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

That prune had kept it, and given its follower an edition. The new prune removed it.

## Cause

Editions were not searched for imports.

## Fix

They are.

## Cost

More backups of that build may stay until `--drop`.

## Test

`a_backup_stays_if_an_earlier_builds_edition_follows_it`.
