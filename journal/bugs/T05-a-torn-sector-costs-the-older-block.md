# T5: A sector that a power loss tears costs the older block under it

Status: fixed; with a lost memo, the EIO is [a limit that no two nodes can avoid](../../docs/guarantees.md#limits-that-no-two-nodes-can-avoid)
Found by: an independent test of the store.

## How it showed

A power loss left the data of an unanswered overwrite unreadable. The start kept that commit, unreported, and the block gave EIO for good.

## Cause

A start took wrong bytes for a torn write, and an unreadable sector for damage to a whole one. The simulator's torn sectors could always be read.

## Fix

The data disk cannot tell the two apart, so the memo decides (`versions/last_commits.rs`). A commit that the memo carries is written again. Any other is dropped if a current memo proves that the store has every answered write without it. A memo is not current if it is older than the store, or if the store has noted that it was about to be late. Then the commit is kept, and its block is now reported. [T106](T106-a-flipped-bit-beside-a-late-memo.md) has since ended that for a late memo.

## What else was tried

Noting a late memo only in the next write's commit: that may be the very commit that cannot be read. Asking only whether the memo is current: the unreadable sectors may also hide the commit that it names (seed 17000000001066).

## Tests

In the simulator's `bad_sectors.rs`: `a_torn_sector_under_an_unanswered_write_costs_no_older_sale`, and for the other way round, `a_sale_that_a_late_memo_does_not_name_is_not_dropped_for_a_bad_sector`.

## Cost

One more commit when a save of the memo takes over 250 ms, with a note that 0.2.0 ignores.
If the memo is lost as well, the torn sector still costs its block, which is reported. In one run the power fails within a write. In the other that write is answered, the power fails, and its sector goes bad. Only the memo differed, short of a third sync for every write.
So the EIO is forced, but the loss of the older block was not. That is now kept in a copy: see [the rule for holes](../older-data-under-holes.md).
`a_torn_sector_costs_no_older_sale_if_the_memo_is_lost` demands both.
