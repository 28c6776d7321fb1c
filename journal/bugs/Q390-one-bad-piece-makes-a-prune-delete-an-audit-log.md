# Q390: One missing piece makes `prune` delete the rest of an audit log

Status: fixed
Found by: an independent tester.

## How it showed

A lost server's log had two pieces, and the first was missing during `prune --keep 7d,12m`. That deleted the sound second, and `check` then passed.

## Cause

The fix of Q370 passed over each backup with an unreadable piece, and took an unreadable end as covered.

## Fix

The last backup with each log stays, whole or not. Another goes only if one that stays has each of its pieces: as the same object, or as bytes that were read (`prune/logs.rs`).

## Cost

A backup whose log has an unreadable end stays, and fails `check`, until the piece is put back or the backup is dropped.

## Test

`the_last_backup_with_an_audit_log_stays_although_a_piece_is_missing`
