# N3: One writer diverges if more than 2,048 writes are in flight at a cut

Status: fixed
Found by: an independent tester of the core.

## How it showed

Only the follower had clients, with 4,000 writes in flight when the link failed in one direction. The pair came back `diverged`, and `diff` said that the leader had written 1,952 blocks. Nothing was lost.

## Cause

A node remembers 2,048 writes in doubt, and counts older ones as written alone. The daemon admits four times as many requests.

The writes in doubt of several sessions also add up until the pair is level. So after the first fix, two cuts in a row that each caught over 1,024 writes still made one writer diverge. An independent tester found that with an aimed fault.

## Fix

A leader never takes more writes than it could remember.

- It starts no mirrored write while 2,048 are under way. The others wait in its queue.
- A node now remembers 4,096, and those that the peer turns out to have no longer count towards that.
- If those in doubt and those under way come to 4,096, the follower's writes wait for its switch, which ends all doubt. They do not wait if the leader's own clients have written or want to, or if the follower could not write alone anyway.
  If the switch takes too long, the follower gives up on the leader as on any slow peer, writes alone, and leads next.

## Tests

In the simulator, `one_writer_does_not_diverge_however_many_writes_are_in_flight_at_a_cut` fails on fd06d48, and `one_writer_does_not_diverge_if_two_cuts_in_a_row_each_catch_very_many_writes`, the tester's case, on 1a0547d.
`one_writer_does_not_diverge_after_any_number_of_cuts_that_catch_very_many_writes` fails if only the limit is raised. `a_paused_resync_then_holds_no_write_for_good` bounds the wait.

## Cost

At most 2,048 writes share a round trip, which is 136 ms of the required peak load.
After two or more cuts that together catch 4,096 writes with no switch between them, the follower's writes wait for the resync of those blocks. If that is paused, they wait 6.4 s once.

## Attempts that failed

To remember a run of writes as one entry would change the store's format, and would only move the limit, since the entry must still name their blocks.
