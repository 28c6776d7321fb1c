# U420: The other node's writes pass for a fenced guest's

Status: fixed
Found by: an independent check of 0.4.0's new commands, before any release had it.

## How it showed

With `--no-mount`, `hold --take` on the standby fenced the guest. While a program wrote there, both nodes said that the service was serving, with no problem.

## Cause

Any change of the volume counted as a sign that a unit had it open.

## Fix

A change does not count while the other node says that it has a holder. A program that holds the volume on the seller itself still passes for the guest, since the daemon does not know the units' processes.

## Test

`writes_on_the_other_node_do_not_pass_for_a_fenced_guests`, which failed before.
