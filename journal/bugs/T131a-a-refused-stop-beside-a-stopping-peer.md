# T131a: A refused stop restarts the seller if its peer is still stopping

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The later of two sellers was stopping, with a process in its mount. `service stop` was refused, but had stopped the other's sales for 59 s.

## Cause

[T131](T131-a-refused-stop-restarts-the-seller.md)'s fix waits only for a device that is kept already.

## Fix

The seller puts a stop off for as long as its peer may have the mount.

## Test

`a_stop_that_a_stopping_peer_refuses`. The judge allows each request one stop.

## Cost

Two sellers stop one after the other. If the later hangs in its stop, the earlier sells on, and the command waits.
