# T230: `attach` writes over an acknowledged commit that it cannot read

Status: fixed
Found by: an independent test of [T116's fix](T116-a-blind-start-drops-commits.md). Release 0.2.0 has it too.

## How it showed

A lone node sold, and its data disk dropped out. When that was back, the head of the last commit was unreadable for a moment.
`attach` wrote zeros over it. The sale was gone, and reported as lost.

## Cause

`attach` goes on beside an unreadable end if it finds the last commit that the node saw durable. The daemon asked the node
for that commit only once, at its start. The simulator asks at each `attach`, and only it had a test.

## Fix

The daemon asks at each `attach`, once it holds the files' locks.

## Test

`attach_does_not_write_over_a_sale_whose_head_it_cannot_read`, with real processes.

## Cost

None.
