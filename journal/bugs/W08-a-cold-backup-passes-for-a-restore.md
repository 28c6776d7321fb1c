# W8: A cold backup passes for a restore of both nodes

Status: fixed
Found by: a trial of common backup commands.

## How it showed

After `tar --atime-preserve` of two cleanly stopped nodes, both said `OLD_DISK` and `WRITES_LOST`, and served nothing.

## Cause

Putting an access time back changes a file's ctime, and so does a restore that is written over it with its times. With the files that a node had, these two runs left the same bytes, inodes and times:

1. Both nodes stop, and are backed up.
2. Both stop, are backed up, start, sell and stop. The backup is written over their files.

## The options

| | Outcome |
|---|---|
| Serve if both nodes agree on a clean stop | They agree in the second run too, and its sales would vanish unreported |
| A softer report, and one `accept` | An unstaffed depot would still stand still after each backup |
| A count of starts, in a file or an attribute | A restore brings that back too |
| **A file that only a stop makes, and that names its own birth** | Chosen. A start removes it, and a restore can only make a new one |

## Fix

`directory/stopped.rs`. There is one such file on each disk, so that a snapshot of one disk cannot vouch for a restore on the other. The note keeps the verdict that a start would have reached at the stop, so it hides no earlier restore.
It costs a start two syncs of directories, and a write nothing.

## Tests

Those in `cold_backups.rs`, which are the two runs.

## What it cannot do

After a crash there is no such file, and the times decide as before. So they do if the backup changes a modification time, and on a file system without birth times.
If snapshots take both disks back to the stop, the files come back with their births. That is the known limit of a whole machine's rollback.
