# N134: `status` advises `accept --blank`, which is then refused

Status: fixed
Found by: a lead from an independent tester, followed up in the simulator.

## How it showed

Both nodes were empty. One was a new machine, and the other had only heard of the volume. The pair refused to start and both advised `accept --blank`, but the new node answered that there was nothing to accept.

## Cause

That `accept` needed the node's own memo to name a write. A new node hears of one from its peer's stamp, and this peer had none.

## Fix

Either node of a pair that is refused as `both_emptied` takes it.

## Tests

`either_of_two_empty_nodes_can_start_a_blank_volume` fails without the fix.

## Cost

None. A new node cannot show the loss that only its peer knows of, so that is reported at their next meeting, and needs its own `accept`.
