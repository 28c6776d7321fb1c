# Q431: A seller stops for one that no till can reach

Status: fixed, if both nodes have this release
Found by: an independent tester. 829a8b69 does the same.

## How it showed

The link is cut, and a sells alone. Then its cable to the tills goes too, so b takes over, and sells less. The link is mended first.
b stopped for a, and nothing sold. Both nodes raised `SERVICE_UNREACHABLE`, which advised a `service move` that is refused. No sale was lost.

## Cause

The bids of two sellers say nothing of their cables, and a diverged pair cannot move the service.

## Fix

While one of two diverged sellers has no cable, neither makes the first bid. Both go on as they did in the cut, and only one has tills. The other's note tells its counts meanwhile.
The one without a cable bids once it would lose, and both do once the cable is back, or one has lost the volume. So the counts are fresh, and the one with more sales goes on.
A bid is still always answered and never changed, so the two do not both stop. The alarm says to resolve the divergence.

| Other options | |
|---|---|
| Rank a seller without a cable like one that keeps failing | Hours of sales leave the live volume for a few, or for none, which is Q70 again |
| Let neither bid until the cable is back | One that has long been outsold would have the address for a moment, and a till may sell there |
| Let only the one without a cable hold its bid back | The other's bid is fixed at the meeting, and is stale by the time that it counts |
| Let the one with the cable bid once it has more | The other's housekeeping may overtake it before the answer, and it would stop after all |

## Test

`a_depot_sells_on_if_the_better_of_two_sellers_has_no_cable`, which failed before. `the_seller_with_the_sales_goes_on_whenever_its_cable_returns`, `a_seller_without_a_cable_`, `one_seller_is_left_if_neither_has_a_cable` and `a_resolve_for_the_seller_with_the_cable`.
The simulator's judge now refuses a stop for a diverged seller that has no cable. No random schedule pulls one.

## Cost

Two linked nodes can serve for as long as the cable is out. What the second sells meanwhile waits for `recover` if the first goes on. When the cable returns, the two share the address for a few seconds.
No field is new. An earlier build bids at once, and is answered as before.

## What is left

A diverged pair still cannot move the service. So nothing sells until the cable is mended or the pair resolved, if only the seller without a cable is left. That is so if the cable goes after the two have settled, or the other's service stops meanwhile.
A seller that is still starting does not tell of its cable.
