# N133: A guest's late write is refused in its own blocks if its host has written others

Status: fixed
Found by: a review of what [N108](N108-the-only-writer-is-overtaken.md) had left.

## How it showed

A node whose disk was out wrote a block through its peer, whose own client wrote another. The peer restarted. A write to the first block then sat through a pause of 1.5 s, and failed with EIO, although nobody else had written there. Nothing is lost, and the write succeeds if it is sent again.

## Cause

After a restart or a switch, only the history says whose the changed blocks are, and it can say that only for all of them together. So a late write is refused in any.

## Fix

A note keeps up to 64 ranges of the blocks that only the peer's clients have written (`versions/for_peer.rs`). Release 0.3.0 would leave that note as it is, so it names the volume's newest generations, and counts only while there is no other. Demanding the very same list failed, since a start shortens the tip.

## What else was tried

Dates by the two clocks worked, but were unsafe ([N201](N201-a-stalled-disk-fails-a-newer-write.md)).

## Test

`a_guests_writes_overtake_none_if_its_host_has_written_other_blocks_and_restarted`, and `a_restarted_host_knows_which_of_its_guests_blocks` for the opposite, which catches the planted bug `guests-blocks-stay-its-own`. Two tests beside it demanded EIO where the host's write was the older. They now make that write during the pause.

## Cost

A note of up to 700 bytes in each commit that changes those ranges. Beyond them, or after a switch, such a write can still fail without need.
