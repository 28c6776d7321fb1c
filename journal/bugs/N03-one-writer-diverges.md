# N3: One writer diverges if more than 2,048 writes are in flight at a cut

Status: fixed
Found by: an independent tester of the core.

## How it showed

Only the follower had clients, with 4,000 writes in flight when the link failed in one direction. The pair came back `diverged`, and `diff` said that the leader had written 1,952 blocks. Nothing was lost.

## Cause

A node remembers 2,048 writes in doubt, and counts older ones as written alone. The daemon admits four times as many requests.

## Fix

A leader starts no mirrored write while 2,048 are under way. The others wait in its queue.

## Tests

`one_writer_does_not_diverge_however_many_writes_are_in_flight_at_a_cut` in the simulator.
It fails on fd06d48.

## Cost

At most 2,048 writes share a round trip, which is 136 ms of the brief's peak load.
