# N160: The copy that a second promote makes has another map on each node

Status: fixed
Found by: an independent tester of the core, with random operators.

## How it showed

A pair was diverged after a `promote` on a. Node b wrote, and a second `promote` on a undid the first. The copy that this made had the same data on both nodes, but b's map of its changed blocks also named what b had written.

That map could lack blocks too. In the test it lacked ten in which the copy differed from the promoted version, and had twenty of b's instead. No run showed a map that lacked a block which the copy's side had written.

## Cause

A replica can become this node's version of a copy that the peer has made. A promotion adds to the copy's map all that differs from the promoted version, which the replica cannot know, so the two maps' counts were compared. But where its marks are void, a replica's map first gains all that differs from this node's own volume. Those blocks made up the count.

## Fix

A replica whose map has been added to in that way never stands in for a copy that a promotion has left. It becomes a copy of its own, as it already did when the count fell short, and the peer's copy is fetched with its map.

## Test

`the_copy_that_a_second_promote_makes_has_one_map` failed without the fix.

## Cost

Such a `promote` leaves two copies with the same data, and an operator has to release both. To drop the replica instead would leave that version on one disk until the copy has been fetched.

## What is left

A replica still stands in for a copy that a `resolve`, or the promotion of a replica, has left. Its map can then have too many blocks ([N163](N163-maps-and-counts-after-a-promote.md)).
