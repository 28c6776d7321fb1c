# Q410: Under short rules, a stolen key makes `prune` remove real backups at once

Status: fixed, except for rules that keep no past
Found by: a review, as the rest of Q40.

## How it showed

A forged record claimed to follow the newest backup, and `prune --keep 2d` removed that.

## Cause

A backup stayed for three days after its successor only if the rules reached back that far.

## Fix

It now does so under any rule but a bare number, `1h` or `1d` (`retention.rs`).

Those three keep no earlier period, and are how an operator makes room at once. Only time tells a thief's record from the depot's, so they cannot do both.

## Cost

`--keep 24h` and the like hold three days of changes, and the last backup with each audit log.

## Test

`a_forged_record_removes_no_backup_at_once_under_short_rules`. Expected to fail: `a_forged_record_removes_no_backup_under_a_bare_number`.
