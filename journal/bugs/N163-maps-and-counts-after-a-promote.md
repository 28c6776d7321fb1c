# N163: After a promote or a restore, counts and maps name blocks that their side did not write

Status: open
Found by: independent testers of the core and of the operators' commands.

## How it showed

Two volumes with 2,000 blocks in common differed in 45 after a `promote`. `diff` said that each side had written 2,045, and so did the copy that `resolve` then made, and its map. The copy that `promote` kept was listed as 45 blocks that a wrote, though b had written 40 of them and the other 5 were only in the promoted copy.

Such a copy can also have a larger map on the winner than on the loser. The extra blocks are those that the winner wrote between the loser's switch and its own news of that.

The data of every copy is right. But whoever writes back all the blocks of such a map puts old data over newer writes.

## Cause

Marks count from a version that both nodes had. Once a volume has gone back behind that, they prove nothing, so every block with data counts as written. A version that is left also gains all the blocks in which it differs from the volume, since some may have been trimmed. Each node does that for itself, against its volume of that moment. Nothing records who wrote a block, so a copy bears the name of the node whose volume it was.

## Tests

`after_a_promote_diff_shows_only_the_blocks_in_which_the_volumes_differ` and `the_copy_that_a_promoted_side_leaves_in_a_cut_has_one_map` are expected to fail.

## What is left

`status` and `diff` now say that any block may count as written ([N161](N161-a-promoted-copy-is-called-an-old-disk.md)), and the map that could lack blocks is fixed ([N160](N160-two-maps-of-one-copy.md)). These were weighed and not built.

- To cut the marks down to the blocks that differ. The same marks say what a feed must send, and what a copy keeps when it shrinks for room, so a mistake there loses writes.
- To let no replica with void marks stand in for a copy. Every `resolve` against a restored or promoted side would then leave two copies.

A sound fix for the two maps lets the replica stand in, and then fetches the map from the node that made the copy. The store must remember that the map is still to come, which changes its format.
