# N106: After some 1,300 flaps without becoming level, the nodes never meet again

Status: fixed
Found by: an independent tester of the core.

## How it showed

A node was catching up, its client wrote through the peer, and the link was reset 450 times. The pair then diverged, and the link was reset some 830 times more. From then on every meeting ended with "a message that makes no sense", also after a restart of both nodes. All new sales stayed on one disk.

## Cause

Each reset can leave a forwarded write in doubt, in a generation of its own. Since [L23](L23-a-full-history.md), a generation that follows a forgotten one takes over its named parents, and so the oldest that was left gathered all of those. The link refused any tip of more than 64 stamps, and with it the whole hello.

## Fix

The link no longer limits the stamps of a tip; only the length of a message does. Nothing bounded a generation's parents, a version's base or a copy's tip on the sender either. A store that is already in this state needs no repair.
`History::shortened`, `lacking` and `surely_lacked` now walk the history once, and no longer once for each stamp, so a long tip cannot hold up the event loop as in [H7](H07-meetings-outlast-the-timeout.md).

The other lists that the receiver of a hello or of a feed's start limits were read for the same mistake. The sender cuts the trails, receipts, losses, write-offs, released copies and writes in doubt to the same limits. The limit on listed copies is twice what one node can make.

## Tests

`the_nodes_still_meet_when_a_generation_has_taken_over_very_many_parents` in the simulator was seen to fail without the fix. The original case passes with real processes, also with 2,600 resets in the resync. A pair that 72656f3 had left in this state met again once both nodes ran the fix, with the default link timeout.

## Cost

A peer can make a node keep a longer tip. The layout of the messages has not changed.
