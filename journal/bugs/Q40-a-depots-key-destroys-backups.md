# Q40: A depot's key destroys every backup, without overwriting anything

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

With the manual's policy, a record in `sent/backups/x/` made a backup restore as zeros, and the next prune deleted its data. An object called `sent/backups` hid all records
on MinIO, and the prune deleted everything. One record that claimed to follow both sides of a divergence had both removed.

## Cause

An object was known by the last part of its key. A prune deleted whatever no listed record named, and believed any record's `follows`.
By reading, a record that followed itself and the newest left no end at all, so that nothing was kept.

## Fix

Each object counts only at its exact key, and a record can follow only lower numbers. A prune deletes only on a fact in [the ledger](../prune-ledger.md), and stops at data that nothing explains.
It remembers the last of each side, and each backup's digest. A backup stays for three days after its successor arrived, if the rules reach back that far.
`restore --backup` reads its chain by key, and no other record.

## Cost

`--keep 7d,12m` holds three days of changes more. Each side of a merged divergence keeps its last backup until `--drop`. A thief can still stop a prune, until his objects are dropped or deleted.
`--keep 1` cannot tell a thief's backup from the depot's, and removes the others at once.

## Test

Those marked Q40 in `crates/backup/src/tests/untrusted.rs`.
