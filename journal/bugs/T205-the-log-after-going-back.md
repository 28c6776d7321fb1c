# T205: After a return to 0.2.0, the audit log misses one change and invents another

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A node went back to 0.2.0, where an operator was admitted and a rate was set. Upgraded again, it logged no revocation of that operator, and logged a change of the rate that nobody had made.

## Cause

The file `audited` was left from the first upgrade, and was trusted.

## Why the checks missed it

They went back without changing a setting.

## Fix

A setting's last value in the log goes before that file's.

## What else was tried

At first only entries later than the file counted, and all were loaded at once. An independent test found that a clock which had been ahead then hid a change, and that a log of 127 MiB took 636 MiB. A second test found that an entry which still waited for the log hid one too, so those now count (`a_start_audits_the_undoing_of_a_change_whose_entry_still_waits`).

## Test

`a_start_audits_the_undoing_of_a_change_that_an_earlier_release_has_logged`.

## Cost

Each start reads the audit log once more, in the background.
