# T131a: A refused stop restarts the seller if its peer is still stopping

Status: open
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The later of two sellers was stopping, with a process in its mount. `service stop` was refused, but had stopped the other's sales for 59 s.

## Cause

[T131](T131-a-refused-stop-restarts-the-seller.md)'s fix waits only for a device that is kept already.

## Fix

None has been tried. The seller could also wait while its peer stops.

## Test

`a_stop_that_a_stopping_peer_refuses` is expected to fail.

## Cost

None, since nothing was changed.
