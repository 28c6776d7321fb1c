# T29: A clean shutdown leaves nobody selling

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

PostgreSQL wrote 80 MB as it stopped, over a link of 8 Mbit/s. The seller powered off with 67 MiB unsent, and the standby knew that it was behind.

## Cause

The runner stayed only for a peer that was already level, and for 5 s. The tests' links were faster than their disks.

## Fix

The runner, and so its daemon, stays while the peer is heard and lacks its sales. The rule is `Departure`, which the simulator uses too.

## Test

`a_seller_that_shuts_down_waits`.

## Cost

A shutdown can take 280 s longer, and takes all of that beside a paused resync. A standby that needs more still does not start.
