# Q74: A check that prints 64 KiB of errors cuts the runner off

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

The daemon heard its runner no more, and a virtual machine stopped selling for good.

## Cause

The report carried all of the complaint, and the daemon reads 64 KiB at most.

## Fix

The runner keeps 4 KiB of any program's errors, drops the output of an operator's command, and cuts each text of a report to 600 characters.

## Test

`only_the_start_of_a_long_complaint_is_kept`.

## Cost

None.
