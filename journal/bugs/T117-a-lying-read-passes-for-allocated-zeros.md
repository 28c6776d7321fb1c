# T117: A lying read passes for allocated zeros

Status: open
Found by: fresh schedules, as seed 17001203460027 `--restores`.

## How it shows

A disk is restored to the middle of an unanswered write-zeroes with `NO_HOLE`. Some reads return zeros during the start. That block is then unreadable on this disk.

## Cause

Probably the commit's head had landed and its data had not, and a false read of zeros matched the data's checksum. So the start kept a torn commit. This was not confirmed in the store.

## Fix

None has been tried. If that is the cause, the start sees the same bytes as after a whole commit.

## Test

None. The story `experiments/a-lying-read-passes-for-allocated-zeros.txt` showed it with 2 of 512 seeds, which is too few to outlast a change of timing.
