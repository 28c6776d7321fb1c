# T134: A copy gives up the only sound instance of a block

Status: fixed
Found by: an independent test of [K10](K10-a-copy-is-lost-unreported.md)'s fix.

## How it showed

One bit of a copy's surroundings had flipped on the keeper, unread. The other disk filled, with the link up. That block then gave EIO on both nodes. Health said `COPY_UNREADABLE`, but no loss was reported.

## Cause

The keeper was not asked to read those blocks first, as it is for a replica. And only damage to a copy's own blocks raised `BLOCKS_LOST`. The simulator's oracle lets a shrunk copy lack its surroundings.

## Fix

The linked keeper reads each slice in its own copy, and answers with the blocks that it could read. Only those go. The others stay, and the keeper mends them from there.
The answer does not wait for that repair, as a replica's does: a repair comes after the writes under way, and those wait for this room.

Any block of a copy that is damaged, and cannot be had from the peer, raises `BLOCKS_LOST`, as one of the volume does.

In a cut, or beside 0.2.0, nothing can be asked. That is what is left of [K10](K10-a-copy-is-lost-unreported.md), and now raises the alarm too.

| Other option | Why not |
|---|---|
| Ask with the repair's message, which 0.2.0 knows | Each block would cross the link, ahead of the sales |
| Record a loss that needs an `accept` | A read error may pass, and `BLOCKS_LOST` then ends by itself |

## Tests

These fail without the fix: `a_copy_gives_up_no_block_that_has_rotted_unread`, `a_copy_gives_up_no_rotten_block_if_the_link_is_reset` and `a_block_that_one_node_gave_up_and_the_other_cannot_read`.

## Cost

Two new messages, which 0.2.0 is never sent. A sale on the full disk waits for a round trip, and for the keeper to read about 4 MiB.
