# Q11: A `promote` stops a node that is being filled

Status: fixed
Found by: an independent tester.

## How it showed

A client wrote through a node whose new disk was being filled, and the other node promoted a snapshot. The first then served nobody until an operator accepted a loss, although a copy had that write.

## Cause

Any source that lacked a half-filled node's writes was taken to have lost them.

## Fix

If one of the peer's whole copies has all of those writes, the meeting clears the half-filled volume, and the filling begins again. The replica, which has them too, is left as before.
To refuse the `promote` would not have helped in a cut. **Cost:** none.

## Test

`a_node_that_is_being_filled_follows_a_promote_with_no_loss`.
