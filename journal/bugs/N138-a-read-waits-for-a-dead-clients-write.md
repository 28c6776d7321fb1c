# N138: A read waits 30 s behind a dead TCP client's write

Status: fixed
Found by: an independent tester of the promises.

## How it showed

A TCP client sent a write during a short pause, and its host died. Another client wrote that block, and the nodes then met anew. Every read of that block on the dead client's node took 30 s, with the pair connected and health OK. Nothing was lost.

## Cause

A write that a cut has interrupted holds up reads of its blocks. Since [N97](N97-a-dead-tcp-client-passes-for-alive.md) it may itself wait for a sign of life, and its client's 30 s were cut to 1.5 s only if a *write* waited behind it.

## Fix

`Writes::holds_up` names all that can wait for such a write, and each of them cuts the time to 1.5 s.

| What | Does it wait? |
|---|---|
| A read of its blocks by another client, by the peer or by an operator | Yes, if the write was interrupted. A read that the peer serves itself does not. |
| `resolve`, or a merge | Yes, if it was interrupted or is a long trim that has begun. |
| A clean stop | Yes. Only a client that had asked to disconnect was not closed at once before. |
| A switch, `verify`, and the freeze that `export` reads | No. |
| A hold | It waits only for forwarded writes, and the leader's question about those already had 1.5 s. This was checked by reading. |
| The quota | A client that others wait for is closed after 2 s without progress, as before. This was checked by reading. |

## Tests

In `unseen.rs` among the simulator's incidents, `a_read_of_its_block_counts_as_waiting_behind_it`, `a_stop_counts_as_waiting_behind_a_parked_write` and `a_resolve_counts_as_waiting_behind_a_parked_write_whichever_node_wins` fail without the fix. `a_switch_a_freeze_and_a_verify_do_not_wait_for_it` holds the rest.
In the original case, reads now take 1.3 s.

## Cost

A live client whose network is out for over 1.5 s is closed in these cases too, where it had 30 s.
