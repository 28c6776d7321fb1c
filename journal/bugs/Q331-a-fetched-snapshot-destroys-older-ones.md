# Q331: A snapshot that cannot fit destroys the older ones as it is fetched

Status: fixed
Found by: a review, for the rest of [Q7](Q07-snapshots-given-up-in-vain.md)'s kind. The test below then showed it in the simulator. It was not tried on real daemons.

## How it showed

One node took a large snapshot in a cut. Its peer had room for the resync, but not for that snapshot too. It gave up its older snapshot, then the new one, and was left with none.

## Cause

The fetch of a snapshot took room as a write does, oldest first, without asking whether that would be enough.

## Fix

When such a fetch runs out of room, older versions go only if the snapshot fits without them. Otherwise the node gives up the one that it is fetching, which the peer has.
A snapshot that has only half arrived may also go for a replica, on a disk of any size.

**Cost:** the sum is an upper bound, and is loosest in a diverged pair. So a nearly full node sometimes keeps its older snapshots where the new one would have fitted in their place.

## Test

`a_snapshot_that_is_fetched_costs_an_older_one_only_if_it_then_fits`.
