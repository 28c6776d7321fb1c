# N22: Just after a cut, a node says `connected` and reads old data

Status: fixed
Found by: the list of promises of fd06d48, as its limit X4.

## How it showed

One node hears that the link has gone, and acknowledges a write alone. The other has not heard, says `connected`, and reads the block as it was. That lasted for up to the link timeout after the last byte that reached it.

## Cause

A node wrote alone within 0.2 s of a reset, or as soon as it found the link silent, and did not wait until its peer must have noticed too.
The daemon also answered `status` before its node had seen the time, so the first answer after a pause could be from before it.

## Fix

Each node of a level pair holds a lease from the other (`node/lease.rs`). It asks with each heartbeat, and counts nine tenths of a link timeout from when it asked. The granter counts a whole one from when it heard the ask.
Bytes that arrive late therefore prove nothing, and a pause uses the lease up. Without one, a node says `separated` and `possibly behind`.
A read starts only if some lease reaches past its arrival. That lease may come later, so behind a slow link a read costs one round trip and never starves.

No write is made alone until the lease that was granted is over. A node that starts waits for one too, which its 2 s of looking for the peer hide.
Two things end the wait early: a goodbye, which a node sends whenever it drops a link, and a new meeting. A reset or a refused connection does not.
A firewall rule or a middlebox can give either to one node while the other hears nothing, and the bytes are the same as when the peer is killed.

A node grants no more once a request is within a link timeout of giving up on the peer, so the bounds of H3 stand. If it gives up for the sum of its waits, it keeps the link until the last lease is over, which is up to 0.7 s more.
The daemon gives a report only from a turn that began after it was asked for. It puts reports off for up to half a link timeout after a lease has run out, by when the link has as a rule answered or been lost.

## Tests

`a_node_that_says_connected_has_every_acknowledged_write` is the original case, and now passes. The simulator's `leases.rs` has a link that is backed up, a pause, a start, a round trip longer than a lease, and the stalls.
`a_node_is_not_connected_once_its_peer_has_sold_alone` and `a_peer_that_stops_cleanly_gives_its_lease_back` have real processes. In every schedule, the oracle now objects to a node that says `connected`, or reads as such, after its peer has acknowledged a write alone.
Each was seen to fail with the writer's wait, the lease's end or the goodbye taken out, but for the test of the silent cut, which only bounds the cost. No test shows the late answer of `status`, which needs a pause in the middle of a turn.

## Cost

- When the peer is killed or the link is reset, and they do not meet again, writes wait for 0.6 to 0.7 s. It was 0.2 s, which is what the benchmark's tables still show. With a longer `link_timeout` it is that long, up to 5 s, which is the longest lease.
- A silent cut costs writes what it did. So does a clean stop, unless its goodbye is lost.
- At a silent cut, reads and `status` now wait too, for the last 0.1 to 0.3 s before the link is given up.
- A link whose round trip is over about half a second shows as `separated`, although it mirrors.
- Protocol 14 has three more messages. Two go with each heartbeat, in the same packet.

## Attempts that failed

At first a node that had given up on its peer met it again while its writes still waited for the lease, and they were held for a second limit. `a_node_goes_on_alone_beside_a_link_that_trickles` found that.
Next it stayed without a link for that time. A peer whose disk hung then made its own write alone, and failed it. The simulator found that (43001897, and 43100867 `--swarm`), and the stories `a-hung-peer-is-left-under-its-lease` and `a-hung-follower-is-left-under-its-lease` failed with all their seeds.

An independent tester then stopped the granter for 0.3 s between taking its turn's time and reading the link. It counted the lease from that time, and wrote alone too soon. The daemon now tells the node by when it had read the link (`Event::LinkRead`).
`a_lease_that_is_granted_in_a_turn_that_stood_still_is_waited_out` fails without that. The tester's script, which had shown it within 33 trials, then found nothing in 218.

## Changed tests

The oracle follows `Node::state_on_link`, which is what `state` was before, and holds a node that lacks only a lease to all that it demands of a current one. So it demands what it did, and the two new things above.

The new messages shift the simulator's random latencies, and two tests had relied on theirs for a step of their setup. Their seeds and assertions are the same.

- `a_block_that_its_holder_once_failed_to_read_still_reaches_the_peers_copy` failed the disk's next operation, and needed that to be the read. It now fails the next read.
- `a_second_empty_disk_is_no_loss_if_its_node_remembers_that_it_wrote_nothing` cut the link at A's verdict, and needed B to have had its own. It now waits for both.
