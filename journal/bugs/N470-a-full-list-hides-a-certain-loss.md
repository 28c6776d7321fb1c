# N470: A node with 16 possible losses does not show its peer's certain one

Status: fixed
Found by: the simulator (`--swarm` 940001131).

## How it showed

After 20 restores with no `accept`, one node of a level pair said `WRITES_LOST`, and the other only `WRITES_MAY_BE_LOST`.

## Cause

A node keeps 16 reports. With a full list it took none of its peer's, whatever they said.

## Fix

A full list that has no certain loss takes the peer's into its last entry, as it does with one that it finds itself.

## Tests

`a_node_whose_list_is_full_of_possible_losses_still_hears_of_a_certain_one`, which fails without the fix.
