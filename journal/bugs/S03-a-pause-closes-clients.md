# S3: After its own pause, a daemon closes healthy clients as stalled

Status: fixed
Found by: pauses under a load that filled the clients' quota.

## Cause

The time since a client last made progress included the time for which the daemon had stood still.

## Fix

An interval between two tidies that is late counts against nobody.

## Tests

`a_pause_of_the_daemon_does_not_make_a_client_pass_for_stalled`.
