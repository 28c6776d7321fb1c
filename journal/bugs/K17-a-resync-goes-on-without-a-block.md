# K17: A resync goes on without a block that was unreadable for 20 s

Status: fixed; the EIO is [a limit that no two nodes can avoid](../../docs/guarantees.md#limits-that-no-two-nodes-can-avoid)
Found by: a review of the known limits.

## How it showed

The source of a resync cannot read a sale that it made alone. After 20 s the other node switches without it, and both report it as lost.

## The two runs

In one the read error passes tomorrow. In the other it never does. Today the source's disk gives the same answers in both, and no other disk has ever had that sale.

In the second run nothing can save it, and a node that waited would keep every later sale on that failing disk for good ([L1](L01-holes-from-passing-read-errors.md)).
In the first, going on loses nothing. The switch drops only what that sale had overwritten. The source keeps its sector ([T1](T01-the-sweep-zeroes-what-it-cannot-read.md)), and the block is asked for until it arrives.

## Test

`a_block_that_a_resync_went_on_without_arrives_whenever_it_can_be_read` holds the first run, through a cut, a power loss and a resync the other way. It passed with no change to the code.

## Cost

Going on is forced. But the switch also dropped what the volume had in that block, which may be a page with earlier sales. That is now kept in a copy, which needs a `release`: see [the rule for holes](../older-data-under-holes.md).
