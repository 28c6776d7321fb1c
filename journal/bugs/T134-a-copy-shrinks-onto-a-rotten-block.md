# T134: A copy gives up the only sound instance of a block

Status: open
Found by: an independent test of [K10](K10-a-copy-is-lost-unreported.md)'s fix.

## How it showed

One bit of a copy's surroundings had flipped on the keeper, unread. The other disk filled, with the link up. That block then gave EIO on both nodes. Health said `COPY_UNREADABLE`, but no loss was reported.

## Cause

The keeper is not asked to read those blocks first, as it is for a replica. And a copy's damaged blocks, unlike its absent ones, count as no loss.

## Fix

None has been tried. The keeper must read each slice before it goes. That takes a new message, and has sales wait for the link. In a cut nothing can be asked.
To report the loss, the hello must count damaged blocks too, or each meeting would end it.

## Test

`a_copy_gives_up_no_block_that_has_rotted_unread`, expected to fail.
