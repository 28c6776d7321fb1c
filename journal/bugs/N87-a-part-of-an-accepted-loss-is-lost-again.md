# N87: A part of an accepted loss comes back, and is lost again with no report

Status: fixed
Found by: the simulator, in neighbour 59056260 of `accept-finds-a-loss-that-a-restored-memo-knows`.

## How it showed

b sold twice alone and lost its disk, and an operator accepted that loss. A backup of b brought the first sale back, and the pair served it. Before a had fetched it, b was restored again, with a memo that still named the old loss. The sale was gone, and health was OK.

## Cause

A loss is named by its last writes, which stand for the earlier ones. a watched the first sale, and found it missing. But it added what b's memo missed, which was the second sale, and that had been given up.

## Fix

At a meeting, a write-off ends if a memo names it, and it stands for a write that this node had under watch, that is gone, and that was not itself given up (`reopen_write_offs` in `versions/losses.rs`). The loss is then reported anew.

## Tests

The story `a-part-of-an-accepted-loss-is-lost-again` fails with all 64 seeds without the fix.

## Cost

The second report may cover all of the first loss, and not only the part that had come back.
