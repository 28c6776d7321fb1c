# T59: After the seller remounts or restarts in a cut, no node gives backups

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

Both nodes refused even a new file, while the sales were on one disk.

## Cause

The fix of T14 held a new file to the rule for replacing one.

## Why the checks missed it

They expected the refusal of a standby that had taken over.

## Fix

A node that is apart gives a new file if it has written alone and holds the volume, or has a client of a
shared one. It still replaces none, and fills no pipe. An unfit snapshot may follow `--since` if its backup is
at hand, and so is checked.

## What else was considered

Having written alone is not enough: a former seller has too, and the job would stay there.

## Test

`a_seller_that_has_restarted_in_a_cut_gives_new_files_and_replaces_none`.

## Cost

If both nodes sell, the job backs up the first that it tries. If it has taken a name on both, neither snapshot
is fit, and the next night fails until it is given `NAME~NODE`.
