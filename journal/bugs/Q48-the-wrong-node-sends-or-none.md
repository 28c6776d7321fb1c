# Q48: A selling pair sends nothing, and an idle node or a second pair does

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

With a loss reported, both nodes said that the other should send. An idle holder in a cut sent its old volume. After a `promote`, a pair called its own backups foreign. A second pair took the prefix during a first backup.

## Cause

A node counted as passive if it had any flaw and no changed block, but mirrored writes are not counted as changed. A volume was known only by its history, which a promotion cuts, and only whole backups were judged.

## Fix

A node is passive if it is apart and has written nothing; a connected pair never is. A plan has the volume's lineage, and plans are judged where no backup is whole.

## Cost

A new pair needs `--adopt` at a prefix where a burnt one has left an unfinished first backup.

## Test

Those marked Q48 in `testing/incidents/offsite/sending.rs`.
