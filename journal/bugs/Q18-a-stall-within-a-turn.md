# Q18: A node that stands still within a turn wakes and reads old data

Status: fixed
Found by: an independent tester, who held the courier's thread for 0.7 s.

## How it showed

The peer went on alone. The node woke, did not look for it, and answered a read with the old block, although the link was sound.

## Cause

A turn takes its time before it reads the link. The node stood still in between, and then judged the peer's goodbye by the time from before the stall. So it knew of no pause, and its grace was over before it began.

## Fix

A turn that has lasted 25 ms is stale, or sooner beside an impatient peer. It holds back what it then reads from the link or the control socket, and decides nothing. The next turn sees the gap first.
To the node, a stall within a turn is now a stall between two turns and a delayed message, both of which the simulator's schedules have.

Two other ways were weighed. To date only a link's loss anew would have left `was_down`, the grace and the operators' commands each to its own fix.
To take the time after the read would let the timers run ahead of what has been heard, and split sound pairs.

**Cost:** one look at the clock for each message and each command.

## Test

`a_node_that_stood_still_within_a_turn_looks_for_its_peer_before_it_reads`.
