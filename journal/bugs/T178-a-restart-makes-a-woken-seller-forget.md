# T178: A woken seller whose service has restarted sells on until the link returns

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

It woke after a takeover, cut off from both networks, and its database crashed once. When the tills' network returned, both sold, with `SERVICE_UNREACHABLE`.

## Cause

`make_way_after_outage` knows only of an outage within the present run.

## Fix

The record keeps the mark until the two are linked with at most one seller. A later run stops only for a rival that says it has served for longer, and never for an unknown answer.

## Test

`a_woken_seller_makes_way_although`, also through a restart of the daemon. The judge had the same mistake, and forbade that stop. It now demands it.

## Cost

One more field in the record, which 0.2.0 ignores.
