# Q94: The standby cannot stop cleanly beside steady sales

Status: fixed
Found by: an independent tester.

## How it showed

With disks of 5 ms and 5,000 sales a second, the node without clients went on mirroring for 7.7 s after SIGTERM, and exited 1.

## Cause

A stop waits until no write is in flight, and a follower went on taking the leader's.

## Fix

Once its own clients' requests have ended, a stopping node takes no more of the feed's writes. It waits for those that it has, and leaves. The leader makes the rest alone. No message has changed.

**Cost:** those writes wait for about one more round of syncs.

## Test

`a_follower_stops_beside_steady_sales`.
