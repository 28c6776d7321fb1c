# T131: A refused stop restarts the seller

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The later of two sellers had kept its device. A stop was refused for that, but stopped the other's sales for 18 s.

## Cause

With T79's fix, the seller did not look at its peer's kept device before it stopped. The judge allows each request one stop.

## Fix

It waits for the peer's refusal.

## Test

`a_stop_that_the_peers_kept_device_refuses`.

## Cost

None. That stop was refused before, too.
