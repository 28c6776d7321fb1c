# T210: After a blackout, a move that never happened is audited

Status: fixed
Found by: an unconfirmed lead, which was then repeated in the simulator.

## How it showed

The power failed just after `service move`, which a busy mount would have refused. After the boot the log said that the service went to the other node. It started where it had been.

## Cause

The record keeps the entry until the runner is idle, so that it outlasts a restart of the daemon. A new runner is idle too.

## Fix

If that runner has taken no order, the entry is a stop, and says that the move was only being tried.

## Test

`a_move_that_a_blackout_cuts_short`. The judge does not read the audit log.

## Cost

A stop for a move that ended while the daemon was down is audited so too, if the runner is replaced before the daemon returns.
