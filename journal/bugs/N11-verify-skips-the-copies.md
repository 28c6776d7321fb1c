# N11: `verify` never reads the copies

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A losing sale rotted in one node's copy. `verify` said that the nodes were equal, and repaired nothing. The operator replaced the other disk, and the sale was on neither. Health then only warned.

## Cause

`verify` went through the volume only, and no hole in a copy was more than a warning.

## Fix

During `verify` each node also reads every slot of its copies that its volume does not share, copies of writes in flight included, and repairs them from the peer. If some cannot be repaired, `verify` says so and fails.
A hole in a copy's own blocks is `BLOCKS_LOST`, which is critical, like one in the volume. It is not recorded as a loss to be accepted, since a read error may pass and the hole is asked for again.

## Tests

`verify_repairs_a_copy_on_either_node_and_says_if_it_cannot`, which was seen to fail without the fix. The original script now keeps the sale.

## Cost

`verify` takes longer by what the copies hold. Protocol 13 has two more messages.

## Changed tests

The oracle also fails a `verify` that finds a damaged copy when nothing was damaged.
