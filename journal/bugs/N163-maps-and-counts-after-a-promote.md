# N163: After a promote or a restore, counts and maps name blocks that their side did not write

Status: fixed
Found by: independent testers of the core and of the operators' commands.

## How it showed

Two volumes with 2,000 blocks in common differed in 45 after a `promote`. `diff` said that each side had written 2,045, and so did the copy that `resolve` then made, and its map. The copy that `promote` kept was listed as 45 blocks that a wrote, though b had written 40 of them and the other 5 were only in the promoted copy.

Such a copy can also have a larger map on the winner than on the loser. The extra blocks are those that the winner wrote between the loser's switch and its own news of that.

The data of every copy is right. But whoever writes back all the blocks of such a map puts old data over newer writes.

## Cause

Marks count from a version that both nodes had. Once a volume has gone back behind that, they prove nothing, so every block with data counts as written. A version that is left also gains all the blocks in which it differs from the volume, since some may have been trimmed. Each node does that for itself, against its volume of that moment. Nothing records who wrote a block, so a copy bears the name of the node whose volume it was.

## Fix

The marks stay as they are, since they also say what a feed must send. What is shown has changed.

- Where marks prove nothing, a copy's map and `diff` have the blocks in which the two versions differ.
- A copy's map always comes from the node that made it. A replica that stands in for the copy records that its map is still to come. That replaces the special case of [N160](N160-two-maps-of-one-copy.md).
- `status`, the audit log and a listed replica count no more blocks than the volume and the replica can differ in. That takes no walk, and is exact once the replica is whole. Until then the blocks that have yet to be compared count too.
- A copy is called "a's version of 45 blocks", which is always true, and no longer "45 blocks that a wrote". In JSON, `node` and `writer` say whose volume it was. A flag for the copies that were compared was the other way, at the price of a field in the store and on the link.

## Tests

With real processes: `after_a_promote_diff_shows_only_the_blocks_in_which_the_volumes_differ`, `the_copy_that_a_promoted_side_leaves_in_a_cut_has_one_map`, and `after_a_promote_status_and_copies_count_only_what_differs_and_name_no_writer`.

## Cost

After a `promote` or a restore, `diff` shows what differs, and not who wrote it. To know that, the store would have to keep a writer for every block. Nothing is added to a write.
