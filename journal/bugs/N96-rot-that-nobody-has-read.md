# N96: `empty` destroys the only good instance of a block that has rotted unread on the peer

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A sale was on both disks. One node then had no room to catch up, and the sale's block rotted on the other. `empty` went ahead, the refill found the damage, and the block gave EIO on both nodes for good.
A full disk that gave up its replica could lose a sale of the peer's in the same way.

## Cause

Both asked only for the peer's holes that were on record. Nothing finds new ones in that state, since the scrub and `verify` need a level pair.

## Fix

Before a node gives up its volume or its replica, the peer reads its own volume at every block where that drops data (`session/readable.rs`). It mends what is damaged from the node that asks, and answers only once those repairs are durable.
If a block cannot be mended, `empty` is refused and the replica stays. The other conditions are checked again at the end.

A copy that gives up its surroundings does not ask. That must work in a cut, where two equal disks fill up together. It never gives up a block that its side wrote, and the volume has every write of the surroundings, or a later one. So rot on the other node can cost an old block of that copy, but no sale.

## Tests

`a_block_that_has_rotted_unread_on_the_peer_is_mended_for_good_before_a_volume_is_emptied`, `the_volume_is_kept_if_that_block_cannot_be_mended_yet` and `an_unreadable_block_is_mended_before_a_replica_is_given_up`. Each fails without the fix. `a_peer_that_is_slow_to_read_costs_errors_only_until_it_has` holds the bound on the wait.

**Changed test.** `empty_does_not_forget_the_sales_that_were_made_through_the_peer` cut the link in the same instant as it gave the command. It now cuts it in the turn in which the volume is emptied, which is the moment that it is about.

## Cost

- `empty` takes as long as the peer needs to read the old volume's blocks. It goes on if the command is interrupted, and is given up if the link is lost.
- A write that needs the replica's room waits up to 2 s for that reading. If it takes longer, writes fail with ENOSPC until it is over, and the replica goes then. [N113](N113-a-flapping-link-keeps-a-full-disks-replica.md) says how long that is for a large replica, and makes the reading outlast a lost link.
- Protocol 15 has two more messages.
