# Q12: A connected winner refuses `promote` once the lead has moved

Status: fixed
Found by: a review.

## How it showed

a won a divergence, and clients then wrote through b. `promote` on a said that the pair was not level.

## Cause

It compared any follower's volume with the peer's tip at the meeting, which was the loser's.

## Fix

It does so only while the node serves through its peer. The role is still kept in `Met`. **Cost:** none.

## Test

`a_winner_takes_a_promotion_after_the_lead_has_moved`.
