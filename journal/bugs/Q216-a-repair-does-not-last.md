# Q216: A repaired block is unreadable again after a power loss

Status: fixed
Found by: the store's model, with seed 1000002507.

## How it showed

A block in the log was damaged, and its repair finished. After a power loss that kept every commit, the map named a slot in `blocks`, and that lacked the data. The read failed, and gave no wrong data.

## Cause

A visit copied the block to its slot, and a sync found no room, which left that write only in the cache. The log's block then went bad, so the visit's second try left it unmoved.
The repair read the slot from the cache, found it sound, and wrote nothing.

## Fix

A repair durably writes each slot that a visit has left without its data, even if that reads right (`store/src/repairs.rs`).

**Cost:** one write for such a block.

## Test

`a_block_that_was_repaired_in_the_log_stays_sound`, which was expected to fail.
