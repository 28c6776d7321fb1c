# N34: a node that starts beside a peer that stays away serves alone

Status: fixed
Found by: the simulator (415190 `--swarm`).

## How it showed

B's disk hung twice within a minute, and A gave up on it twice and wrote alone. B was restarted with a sound disk and a sound link. After 2 s it answered a read from its old volume, without having met A.

## Cause

This is a cost of the fix for H3. A node that has given up twice in a row takes no link for 10 to 30 s (`Patience::is_resting`). Its peer cannot tell that from a cut, so after a start it serves what it has.
It says `separated`, and a write there makes a divergence, so nothing is lost. But B23 wants a node to catch up before it answers, and its peer is in reach.

## Fix

A node that has started, has woken from a pause, or has had its disk fail, return or be replaced, *calls* its peer until they have met. The call is a signal on each authenticated connection, before either is chosen as the link.
A resting node goes on dialling and listening, and a call ends its rest. A peer that was merely left does not call, so it costs no meeting and no wait. Pauses make a node call only once in 20 s.

The first try after a call has the usual limit. If the peer is still slow and calls again, each further try within a rest gets two link timeouts, which is 1.4 s.

## Tests

The story `a-start-beside-a-resting-peer` is the original case, and now passes with all 64 seeds. `a_node_that_starts_beside_a_resting_peer_catches_up_before_it_answers` adds an empty disk, and
`a_node_that_restarts_beside_a_resting_peer_catches_up_before_it_answers` has real processes. `a_slow_peer_that_keeps_restarting_holds_up_sales_only_briefly` bounds the cost. The first two were seen to fail without the call, and the last without the shorter limit.

## Cost

Protocol 14 has one more signal. A slow peer that restarts holds up sales once more for the limit, and for 1.4 s at each restart after that.
If it is still so slow that it is left again before its switch, it serves its old volume and says that it is behind, as after any cut in a resync.
A node that has written nothing alone, and whose disk goes out while it has no link, now holds its requests for 2 s before it fails them.

## Attempts that failed

An independent tester broke the first fix twice.

- Any short stall before the loss of the link made a node call, so a machine that limped ended every rest, and held up sales nearly 90% of the time. `a_peer_that_limps_does_not_call_a_resting_node_back_each_time` fails on that. The same case now holds them up for 18% of the time.
- A node that had been left, and then found its disk hung, did not call, and its clients got errors for the whole rest. The story `a-disk-hangs-beside-a-resting-peer` failed with all its seeds.
