# Q46: `backup run` names an older backup that lacks the last sale

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

A sale came just after a backup's snapshot, and its upload failed. A later `backup run` finished that backup, and exited 0 with its name.

## Cause

A plan's `tip` is an upper bound, and was taken for a lower one. A high number was also taken to show a late snapshot.

## Fix

A plan also has the tip from before its snapshot. A run is done only with a backup that it began itself, or whose earlier tip is the volume's at the command or now, or with one that follows such a backup.

## Cost

Two nodes that are asked at once under writes each send a backup, the second with only the changes.

## Test

`a_run_names_no_earlier_backup_that_lacks_the_last_sale`.
