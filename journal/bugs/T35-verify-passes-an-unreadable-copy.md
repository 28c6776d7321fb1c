# T35: `verify` passes an unreadable copy, and a large copy's lost sale raises no alarm

Status: fixed
Found by: independent tests of the tools and of the store.

## How it showed

`export --copy` failed on both nodes, and `verify` exited 0. And a damaged sale in a copy of 20,000 blocks was only a warning.

## Cause

`verify` read slots, and a block that never arrived has none. The oracle demanded that answer.
`BLOCKS_LOST` looked at the copy's map, which is empty in memory once it is parked. No test damaged a parked copy.

## Fix

`verify` counts the blocks that a copy once had, and that a node has asked its peer for in vain. Those that a partial copy never had do not count, nor those that only a full disk has given up.
Every lost block of a parked copy raises the alarm. To load the map for each `status` would make the answer flicker.

## Tests

`a_lost_sale_of_a_copy_whose_map_is_parked` and `what_a_copy_gives_up_after_its_keeper_has_died_is_a_loss_and_fails_verify`. Both original cases pass.

## Cost

A block around a large copy's own that neither disk can read is critical too.
