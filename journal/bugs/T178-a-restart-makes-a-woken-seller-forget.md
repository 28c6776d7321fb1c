# T178: A woken seller whose service has restarted sells on until the link returns

Status: open
Found by: an independent test of the service's fixes, on two guests.

## How it showed

It woke after a takeover, cut off from both networks, and its database crashed once. When the tills' network returned, both sold, with `SERVICE_UNREACHABLE`.

## Cause

`make_way_after_outage` knows only of an outage within the present run.

## Fix

None has been tried. The mark of the outage could pass to the next run, as the seniority does.

## Test

`a_woken_seller_makes_way_although` is expected to fail.

## Cost

None, since nothing was changed.
