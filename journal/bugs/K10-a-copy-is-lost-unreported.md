# K10: A full disk and a dead one spoil a copy, with no loss reported

Status: fixed
Found by: a review of 0.2.0's own records.

## How it showed

The second node gave up a copy's surroundings for room, and the first node's disk died, before or after that. The loser's database could not be read, and health only warned.

## Cause

Only the loser's own blocks counted as a loss ([N125](N125-a-copy-that-gave-way-stays-on-one-disk.md)), and a test demanded that silence. A shrunk copy also went on giving up each block that the volume overwrote, even once the other disk was known to be out.

## Fix

Any block of a once whole copy that neither node has is a loss, whose size counts all such blocks. It is found as the new disk is filled. A copy gives up nothing more while the peer is known to lack it.

Nor does it while the peer has told of a damaged block, also after a cut and a restart. And a shrunk copy gives up a block that the volume overwrites only while the disk is nearly full, and has no snapshot left to drop.

## What is left

A node in a cut has a full disk, and is asked for a sale. All that it could drop are blocks of a copy, which the peer had when they last met.

| Run | If it drops them | If it refuses the sale |
|---|---|---|
| The peer is sound | Nothing is lost | The depot stops selling in a cut |
| The peer's disk has died, or dies before there is room again | They are lost | Nothing is lost |

It has heard the same in both, so it acts the same. Refusing would end this loss, and stop every depot whose two equal disks fill under a copy, with no fault at all.
Refusing was built, in `experiments/no-shrinking-in-a-cut.patch`. `a_copy_outlasts_a_full_disk_and_a_dead_one` then passes. But the second node takes 116 of 200 sales in a cut, where it took all, and `of_two_full_disks_one_keeps_the_whole_copy` fails, with ten more tests that shrink a copy in a cut. Nor does it help if the disk dies after the peer has read.
It was left out: the loss takes a dead or damaged disk as well, spares the loser's own blocks, and is reported.
To reserve the copy's room at the `resolve` is [no way out](K09-a-copy-stops-sales-in-a-cut.md). While the nodes are linked, [the peer reads first](T134-a-copy-shrinks-onto-a-rotten-block.md).

## Tests

These fail without the fix: `what_a_copy_gives_up_after_its_keeper_has_died`, both `a_shrunk_copy_gives_up_no_more_*`, `a_copy_gives_up_nothing_while_its_keeper` and `to_ask_a_new_disk_for_them_in_vain_is_a_loss`, which is the test that demanded silence.

## Cost

Such a copy needs an `accept`. A full second node fails more writes while the first's disk is out, or has a damaged block.

## In 0.4.0

Nothing is given up any more, so what was left has gone with the mechanism, and so have most of the tests above. See [the rule for a full disk](../a-full-disk-keeps-its-copies.md).
