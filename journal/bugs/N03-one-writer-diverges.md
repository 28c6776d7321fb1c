# N3: One writer diverges if more than 2,048 writes are in flight at a cut

Status: open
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

## What is left

The writes in doubt of several sessions add up until the pair is level. So two cuts in a row that each catch over 1,024 writes, with no switch between them, still make one writer diverge. An independent tester found that with an aimed fault; 186 random flaps with 6,000 writes in flight did not show it.
Nothing is lost. The cure is to remember a run of writes in doubt as one entry, which has not been tried. `nor_if_two_cuts_in_a_row_each_catch_that_many` is expected to fail.

For the README: if two cuts in quick succession each catch more than a thousand writes in flight, a pair with one writer can come back `diverged`. Run `resolve` with the node that has the clients as the winner.
