# Q42: A missing record passes `check`, and a late one revives a pruned backup

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

The record of a losing side's last backup went missing. `check` exited 0, and `prune` deleted the data. A record that landed after its backup was pruned showed as a second side, without data.

## Cause

Nothing recorded which backups had been there, or which had been removed.

## Fix

[The ledger](../prune-ledger.md) has both. A record that was seen, or that another names, is damage if it is gone and was not removed. A removed name never counts again.
A plan that is given up keeps its data for three days if its layer is there, since it may have been whole. `--drop` takes a missing backup or a plan too.

## Cost

The ledger grows by a name for each removed backup, and each depot reads it when it changes.
**Still open:** if no prune has seen a record and no other names it, `check` reports its loss as an unfinished backup, and exits 0.

## Test

Those marked Q42 in `crates/backup/src/tests/untrusted.rs`.
