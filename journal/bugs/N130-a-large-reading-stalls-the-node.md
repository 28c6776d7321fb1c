# N130: the peer's reading of a large replica stalls the full node at every meeting

Status: fixed
Found by: an independent tester of the core. The fix of [N113](N113-a-flapping-link-keeps-a-full-disks-replica.md) caused it.

## How it showed

A pair had diverged by 18 million blocks a side, and one disk was full. After one reset of the link, the full node stalled, lost the link and met again about once a second, for eleven minutes. Its waiting write got no reply. Nothing was lost.

## Cause

To find what was still unread, the node made the complement of the set that had been read, over the whole volume, in one turn. For scattered blocks that takes up to 1.8 s, which is over the link timeout. The next session inherited the set, and did it again.

## Fix

It subtracts what has been read from the blocks in which the two versions differ (`differences_outside`). That is about twenty times quicker. It is still one step, so that no write can come between the last look and the giving up.

## Tests

`differences_outside_a_scattered_set_cost_far_less_than_its_complement` compares the new way with the old. It tests the store, and not its caller.
The tester's case, with real daemons on forged maps of that size, now has one meeting after the reset, and gives up the replica after 97 s on a busy machine.

## Cost

There is none. The step still grows with the replica: by extrapolation it takes about 0.1 s at that size.
