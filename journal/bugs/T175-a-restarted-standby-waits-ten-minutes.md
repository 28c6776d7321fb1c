# T175: A standby that was restarted in a cut waits ten minutes

Status: fixed
Found by: an independent test of the service, on two guests.

## How it showed

The standby's daemon was restarted in a cut, and went on hearing the seller at the address. That died, and there was no takeover after `--takeover`.

## Cause

Only a link counted as having seen the seller go. So the standby waited as after a blackout, and the judge demanded that.

## Fix

Hearing the seller's own questions at the address counts too. Beside 0.2.0's runner, any answer does.

## Test

`a_standby_that_has_heard_the_seller_since_its_restart`.

## Cost

None.
