# T99: `fleet set` calls half a pair done

Status: fixed
Found by: an independent test of the clients and the fleet.

## How it showed

With one of its nodes in the inventory, it said `done` and exited 0.

## Cause

Only listed nodes could fail.

## Why the checks missed it

Their inventories were whole.

## Fix

The missing node is a failed step, like one that does not answer.

## Test

`a_setting_for_a_pair_that_has_one_node_in_the_inventory_is_not_called_done` failed before.

## Cost

Such a run exits 1.
