# U604: A snapshot has a write that a read had seen replaced

Status: open
Found by: seed 52000000521432 of `--restores --with trims,impatience,snapshots,leads`, on 143aab1f.

## How it shows

After power losses on both nodes, a snapshot has a write that was never answered. A read had already returned something else in its place.

## Cause

The snapshot was asked for just before a `promote` of an older one, which had that write, and was taken after it. So it seems to show the promoted volume,
and the oracle may be wrong to judge it by the time of the request. That is not confirmed.

## Test

None: the seed did not shrink in the time that it was given.
