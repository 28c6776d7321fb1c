# T18: A standby that was paused says that it has run ever since

Status: fixed
Found by: an independent test that recorded clients under faults.

## How it showed

The standby was stopped for 480 ms. The seller left it, sold alone and died. The standby lacked up to 108 sales, and its health was only WARN.

## Cause

Only a pause of the whole link timeout counted as downtime.

## Why the checks missed it

No test had a short pause followed by the death of the peer.

## Fix

After a pause beyond [the limit](T03-an-old-write-lands-after-a-short-pause.md), the node asks for a lease. If the link ends before one covers the end of the pause, the node was down. A pause does not count if the link was silent already, or if it is under both a heartbeat and three quarters of the usual lease.

## Test

`a_standby_that_was_left_in_a_short_pause_says_that_it_was_down`, and the test after it for the opposite.

## Cost

A standby that stands still just as its seller dies needs `accept`, though it may lack nothing. It cannot tell whether the seller sold alone first.
