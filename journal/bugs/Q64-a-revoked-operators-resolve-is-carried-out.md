# Q64: A revoked operator's resolve is carried out

Status: fixed
Found by: an independent tester.

## How it showed

A resolve waited for the replicas, its operator's key was revoked, and the volume switched all the same.

## Cause

The right was checked once, when the query came.

## Fix

A remote order carries its key into the event loop, which checks it there, and again at each change of keys, before that change is answered (`control/warrant.rs`).
That withdraws a resolve, an order that waits for a change of the lead, and a move whose service has not begun to stop. `fleet set` checks once it has the lock of the settings.

## Tests

`a_resolve_that_waits_is_withdrawn_with_its_operators_right`, and `a_move_that_waits_can_be_withdrawn` in the simulator.

## Cost

None. The node that was asked decides, so revoke a key on both. A resolve whose loser is already switching goes through.
