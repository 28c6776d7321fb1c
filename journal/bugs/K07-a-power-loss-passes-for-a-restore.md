# K7: A power loss passes for a restore

Status: fixed
Found by: a review of 0.2.0's own records.

## How it showed

The power failed under load, and the memo's last write had landed late, or somebody then ran `chmod` on it. The node said `OLD_DISK` and sold nothing alone, and both reported a possible loss. A real restore of that burst was only a possible loss too.

## Cause

A busy node [leased the stamp](../leased-stamp.md): it named its saves in memory, so after a reboot nothing vouched for the memo. A test demanded the false alarm, and the simulator has no file times.

## Fix

Each save syncs the stamp, as in 0.1.0. The lease is gone, and so is the direct write, which needed it. The journal of the lease has the options that failed. Release 0.2.0 has the code.

A start still reads what a killed daemon of 0.2.0 has left in memory, saves it, and removes it.

## Tests

`a_late_write_or_a_chmod_as_the_power_fails_in_a_burst_is_no_restore` fails without the fix. `a_start_takes_over_the_open_stamp` has the upgrade. The tests of the word and of the memo's ring went with those.

## Cost

One more sync for each save. The lease had taken a fifth to a third off a single write.
