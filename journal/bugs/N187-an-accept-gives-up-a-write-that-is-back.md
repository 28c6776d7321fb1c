# N187: An `accept` gives up a write that has come back, and its second loss goes unreported

Status: fixed
Found by: the simulator, in neighbour 85661935 of a story.

## How it showed

A sale was lost with a's disk and a restore of b, and both nodes reported that. b's whole machine was then restored to a backup that had the sale, while a's disk was out. b served the sale, but both nodes still showed its loss, and an operator accepted that on b. b was then restored to the older backup again. The sale was gone once more, and nothing was reported, though a's memo had seen it come back.

## Cause

Only a meeting of two disks withdrew a loss (`find_losses` in `versions/losses.rs`). So a kept its loss open, and told b, whose `hear_of_losses` recorded it although b's volume had the write. The `accept` then wrote off a write that was being served. A node ended a write-off of what it serves only at a meeting ([N102](N102-a-write-off-covers-too-much.md)), and none came before the second restore. a did watch the write, but it counted as given up.

## Fix

What a working disk holds is neither lost nor given up, at any meeting or `accept`. One function works that out from the two hellos, in place of three special cases.

Deriving every loss afresh was weighed and not built. A replaced machine names no write that could be subtracted, an `accept` in the peer's absence needs the count of turns, and what the peer holds is unknown in a cut.

## Tests

The story `an-accept-gives-up-a-write-that-is-back` failed with all 64 seeds. Failures among 2,000 of its neighbours fell from 307 to 0.
