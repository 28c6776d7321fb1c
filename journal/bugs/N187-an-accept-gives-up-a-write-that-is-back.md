# N187: An `accept` gives up a write that has come back, and its second loss goes unreported

Status: open
Found by: the simulator, in neighbour 85661935 of a story.

## How it showed

A sale was lost with a's disk and a restore of b, and both nodes reported that. b's whole machine was then restored to a backup that had the sale, while a's disk was out. b served the sale, but both nodes still showed its loss, and an operator accepted that on b. b was then restored to the older backup again. The sale was gone once more, and nothing was reported, though a's memo had seen it come back.

## Cause

Only a meeting of two disks withdraws a loss (`find_losses` in `versions/losses.rs`). So a kept its loss open, and told b, whose `hear_of_losses` recorded it although b's volume had the write. The `accept` then wrote off a write that was being served. A node ends a write-off of what it serves only at a meeting ([N102](N102-a-write-off-covers-too-much.md)), and none came before the second restore. a did watch the write, but it counted as given up.

## Attempts

No fix has been tried, so this is not a limit. The fix of [N177](N177-an-unsaved-stamp-hides-a-write-off.md), which has the same symptom, does not help. Two ways are left:

- Withdraw a loss at a meeting with one disk out, if the volume that is served has all its writes. That removes the corner, since there is then nothing to accept.
- End the write-off of the served stamp straight after an `accept`. From reading the code, that is not enough by itself: the peer would hear an even count of turns and keep its loss open, so no `accept` would end it while that disk is out.

## Tests

The story `open/an-accept-gives-up-a-write-that-is-back` fails with all 64 seeds, as `every_open_story_still_shows_a_grave_failure` demands.
