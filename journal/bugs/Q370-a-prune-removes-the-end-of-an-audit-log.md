# Q370: `prune` removes a rebuilt depot's last old backup, and the end of its audit log

Status: fixed
Found by: an independent tester.

## How it showed

A new pair was restored from the newest backup, and sent its first. A prune then removed the restored one, and no object at head office had the old pair's last resolve.

## Cause

A backup that follows another has its writes, and the prune took it to have its audit log too. It has not if it is from a new pair, from the other node, or from a server that was replaced or put back.

## Fix

A backup stays for good once one of another `lineage` follows it.
With rules that reach back three days, a backup also stays unless one that stays has a log that begins with its own (`prune/logs.rs`). That compares bytes, so it needs no guess about whose log it is.

Keeping each log under any rules was weighed and left: `--keep 1` is for making room, and would keep two backups whenever the nodes have taken turns.

## Cost

One more backup for each log that has ended or is not the newest's, until `--drop`. A prune reads each such log, and up to two pieces for each other backup.

## Test

`the_backup_from_which_a_burnt_depot_was_rebuilt_outlasts_a_prune`, `the_last_backup_with_each_audit_log_stays`
