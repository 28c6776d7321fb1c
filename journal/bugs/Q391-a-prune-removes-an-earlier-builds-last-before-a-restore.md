# Q391: `prune` removes the last backup of a burnt pair of an earlier build

Status: fixed
Found by: an independent tester.

## How it showed

A pair of 829a8b69 burnt, and a new one was restored from its last backup. `prune --keep 48h` removed that, and the end of the old audit log.

## Cause

The fix of Q370 compares two lineages, and such a record has none.

## Fix

If either record lacks a lineage, `prune` searches the later one's audit log for an `import` or a `switch`, as it did where the later one lacks it (`prune/imports.rs`).

## Cost

An upgrade can keep one more backup until `--drop`, if the pair has resynced around that time.

## Test

`an_earlier_builds_backup_stays_if_a_new_pair_was_restored_from_it`
