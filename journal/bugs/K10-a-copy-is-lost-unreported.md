# K10: A full disk and a dead one spoil a copy, with no loss reported

Status: open in part
Found by: a review of 0.2.0's own records.

## How it showed

The second node gave up a copy's surroundings for room, and the first node's disk died, before or after that. The loser's database could not be read, and health only warned.

## Cause

Only the loser's own blocks counted as a loss ([N125](N125-a-copy-that-gave-way-stays-on-one-disk.md)), and a test demanded that silence. A shrunk copy also went on giving up each block that the volume overwrote, even once the other disk was known to be out.

## Fix

Any block of a once whole copy that neither node has is a loss, whose size counts all such blocks. It is found as the new disk is filled. A copy gives up nothing more while the peer is known to lack it.

## What is left

The blocks are still gone. A full node in a cut has heard the same whether its peer is sound or dead, and G50 has it sell on in the first run. And a keeper may die a moment after any check.
So only never giving anything up would keep them. That would stop the second node's sales as [S9](S09-a-waiting-copy-fills-the-disk.md) stops the first's, and was not built. [N490](N490-a-rolled-back-keeper-gives-up-its-copy.md) has an attempt at handing the copy over.

## Tests

These fail without the fix: `what_a_copy_gives_up_after_its_keeper_has_died`, `a_shrunk_copy_gives_up_no_more` and `to_ask_a_new_disk_for_them_in_vain_is_a_loss`, which is the test that demanded silence.

## Cost

Such a copy needs an `accept`. A full second node fails more writes while the first's disk is out.
