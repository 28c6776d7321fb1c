# T115: A meeting overtakes the only writer's first lone write

Status: fixed
Found by: `a_write_that_a_hung_memo_held_up_gives_way`, which began to fail.

## How it showed

The only writer left a slow peer, met it again within a millisecond, and its write waited for a second whole patience.

## Cause

Since T105's fix, a repeated write first reads its blocks, and the new link came sooner than that read. No release has this. [N412's rule](N412-a-meeting-overtakes-the-lone-writes.md) covered only a node that gives up while both write.

## Fix

The only writer too takes no link until the writes for which it left have their places.

## Test

That test, unchanged.

## Cost

The next meeting can begin up to 200 ms later.
