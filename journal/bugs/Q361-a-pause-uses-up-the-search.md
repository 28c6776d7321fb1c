# Q361: A pause just after the start uses up the search for the peer

Status: fixed
Found by: an independent tester.

## How it showed

A node with a `link_timeout` of 10 s stood still for 3 s as it started. It then read an old block on a sound link, in 5 of 8 tries, or wrote and so diverged. 829a8b69 did the same.

## Cause

Only a pause beyond the link's timeout began the search again, and until the first pulse that is the node's own value. The search lasts for 2 s whatever that is.

## Fix

While a node searches, it notices any pause of over 350 ms, and the search lasts that much longer.

## Test

`a_pause_just_after_the_start_does_not_use_up_the_search`. The tester's case now passes 8 times of 8.

## Cost

None.
