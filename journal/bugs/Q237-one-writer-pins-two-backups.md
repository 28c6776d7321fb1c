# Q237: A cut with one writer keeps two backups for ever

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

An idle node and a selling one each sent a backup, and both outlived every rule.

## Cause

Any two backups that one record followed counted as sides.

## Fix

One whose tip is within another's is no side.

## Cost

Both still stay if the later tip no longer names the other's generations. `list` does not say why a former side stays.

## Test

`joined_backups_stay_without_the_ledger_too_unless_one_has_the_others_writes`.
