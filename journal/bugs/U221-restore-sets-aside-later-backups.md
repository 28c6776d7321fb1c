# U221: After a restore, an older state replaces a newer backup

Status: fixed
Found by: [an independent check](../checks-0.4.0-head-office.md), before any release had it.

## How it showed

a restored the volume, and the link was cut before the next backup. b sold, and sent a backup. a then sent its older volume, and set b's backup aside. `restore` would have taken a's without asking.

## Cause

The mark that a restore leaves set aside every backup whose writes the volume lacked, also one that was sent later.

## Fix

The mark has the highest number that the restore saw, and decides against no higher one.

## Test

`a_restore_decides_against_no_backup_that_is_sent_after_it`, which failed before.
