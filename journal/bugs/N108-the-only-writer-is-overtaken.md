# N108: The only writer gets EIO because "the other node has written the same blocks"

Status: fixed
Found by: an independent tester of the core.

## How it showed

A node whose disk was out sold through its peer, which never had a client. It wrote one block, and then that block and the next in one request. After a pause of 1.5 s, a waiting write to the second block failed with EIO.

## Cause

A late write is refused in the blocks that the peer wrote alone, except in those that it wrote for its guest. That exception was missed in three ways:

- It left out a whole write if any of its blocks was changed already.
- It was kept only in memory, so a restart of the peer lost it.
- After its switch, the node itself refused a late write in all the blocks that the switch had brought, including those of its own clients.

## Fix

The exception is noted block by block. At a start and at each meeting, all changed blocks belong to it if the history shows that only the peer's clients have written since the common version. A switch that brings only this node's own clients' writes makes it refuse nothing.

## Tests

`a_guests_own_overlapping_writes_overtake_none_of_its_later_ones`, `a_guests_writes_from_before_its_host_restarted_overtake_none_of_its_later_ones` and `writes_that_a_guests_switch_brings_back_overtake_none_of_its_later_ones` in the simulator were each seen to fail without the fix.

## Cost

A start, a meeting and a switch each walk the history once more.

## What is left

If both nodes' clients have written, then after a restart of the peer or after the switch, the marks do not say whose a block is. A late write is then refused in any of them, which is the safe side and part of X17. To tell them apart would take another saved set of blocks, and a change to the store and the link. That is open as [N133](N133-a-guests-late-write-beside-its-hosts.md).
