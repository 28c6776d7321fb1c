# T84: Copies that grow back share no blocks

Status: fixed
Found by: an independent test of T44's fix.

## How it showed

Three copies had shrunk for room. They did not fit again on a disk as large as the peer's, which held them all.

## Cause

Each fetched all that it had given up, and took nothing from a newer copy. All began in the same moment, and so each counted on the same free room. The tests had only one shrunk copy.

## Fix

They grow back one at a time, newest first. Each is first surveyed beside the next newer one, as in [T44](T44-copies-fill-a-new-disk.md), and shares with that whatever it can. Only the rest is fetched, if it fits.
The surveyed branch does not replace the copy, since it may lack the loser's own blocks.

## Test

`copies_share_their_blocks_again_when_they_grow_back`, also with power losses. Without the fix the node used 3.3 MB, and its peer 1.7.

## Cost

A survey for each such copy. A peer of 0.2.0 declines that, and the copies then grow back unshared, as far as they fit.
