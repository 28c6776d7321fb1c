# H3: A bad link or a slow peer holds a write for as long as it lasts

Status: open
Found by: the review of fd06d48.

## How it showed

A link that carried 2 kB/s held one write for 54 s, until the fault ended. One of 100 kB/s gave 24 writes a second, with health OK.

## Cause

The link timeout measures silence, and any byte resets it. Nothing looked at how long clients waited.

## Fix

The node gives up on its peer (`node/patience.rs`) when one request has waited for it for 6.4 s, or 3.5 s for the only holder of an exclusive volume. It also does when its writes together have waited that much longer than a fair peer would have made them.
The time that a link of 4 MiB/s needs for all that it has carried does not count, and each pulse says how much has arrived.
The account outlives a link, so flaps and meetings count too. From the second time in a row the node takes no link for 10, 20 and then 30 s, and health says `PEER_SLOW`. `docs/guarantees.md` has the rule in full.

That missed a client with one write in flight on a link of 100 to 150 kB/s. It waits 28 to 42 ms for each, which can pass for a fair peer, and the drill's `trickle` failed in 2 of 7 runs.
So a node makes a *trial* of its way out (`node/width.rs`) after a second in which it sent less than 400 kB, and its writes waited a third of the time beyond two commits each.
A bare probe finds the round trip. Then the node keeps two probes under way, each with ballast of a quarter of that second's bytes, and the peer answers them without its disk.
The link passes if it carries, each second, 400 kB, or 12 such ballasts, or one for each round trip or round of writes. Two probes can carry that at any distance. The writes' own bytes count too, and a close result is watched for two seconds.
If more came in than went out, but less than 400 kB, the way in is tried next. Until the link is known to be narrow, the waits behind ballast are not added up.
Only the total counts, so it does not matter which message the link delays. After two failed trials in a row a fair peer adds only two commits' time to a write, and the node rests and says `PEER_SLOW` from the first time that it gives up.

## Tests

The simulator's `patience.rs` has a link that trickles, a narrow one, a peer that limps, a node that is behind and one without a disk. It also has what must not split a pair: 93 MiB at once on 100 Mbit/s, and two slow disks.
`a_node_goes_on_alone_beside_a_narrow_link_and_says_why` has real processes.
The six with a slow link or peer fail on fd06d48. On the original link of 2 kB/s the longest wait is now 3.6 s, and 3,700 of 5,000 writes a second are made.

`a_node_with_one_write_in_flight_goes_on_alone_beside_a_narrow_link` failed without the probes, as it was expected to. `so_does_either_node_with_slower_disks_or_two_writes_or_small_ones` varies it and fails without them too,
and `a_distant_link_or_a_busy_machine_or_a_slow_disk_is_not_taken_for_a_narrow_link` has what must not split. The drill's `trickle` then passed 12 runs of 12, in 20 to 28 of its 60 s.

`so_does_one_behind_a_relay_that_pauses_after_each_block` was expected to fail until the trials, and `it_does_not_matter_where_the_links_delay_falls` varies it. `a_link_with_room_for_several_times_its_load_is_not_narrow` has trials that must pass.
`so_does_one_with_a_single_writer_behind_a_relay_that_pauses_after_each_piece` has real processes.

`a_link_that_is_both_distant_and_modest_is_not_narrow` and `the_peers_writes_do_not_prove_the_way_out_wide` fail with the trials of f039f69.
With real processes, four relays of 500 kB/s to 1.25 MB/s, with round trips of up to 90 ms, now stay connected. Beside one of 130 kB/s in one direction, with 640 kB/s of writes in the other, the node goes on alone after 14 s.
So it does within 14 s behind four relays of 60 to 280 kB/s that pause before or after each piece, or are a token bucket.

## What is left

Each of these has a test in `patience.rs` that is expected to fail.

- At 10% packet loss one writer gets 20 to 50 writes a second, and health may stay OK. The fair 20 ms covers most of its mean wait, and the link is not found narrow, probably because TCP repairs ballast faster than a lone block.
  The core cannot tell such stalls from those of a busy machine. The driver would have to report the socket's retransmissions, which has not been built. See `a_node_with_one_write_in_flight_goes_on_alone_beside_a_link_that_loses_packets`.
- While the peer's writes come in at over 4 MiB/s, they excuse the waits of one writer on a narrow way out. Ignoring them would make one wrong trial enough to split a busy pair. See `nor_do_over_4_mib_a_second_of_them_excuse_it`.
- A sound link so distant that it adds more than the fair delay to a steady writer is left, as it was before the probes. See `a_wide_link_is_not_left_for_its_distance_alone`.

## Cost

- A pair that would have limped on with both disks now writes to one, for up to 30 s after the fault has ended. If both nodes have writers, that is a divergence.
- A node that cannot serve alone now fails requests that its peer leaves unanswered for 6.4 s.
- Each new try holds the clients up for the limit again, so sales run at about 80 to 90% of the node's own speed.
- The peer learns that it was left only when the bytes that were already under way have arrived. It stops saying `connected` before that, since N22.
- A peer whose disk takes less than 4 MiB/s is left if a backlog of several seconds builds up, even if this node's disk is as slow.
- Protocol 14 has two more messages, and protocol 15 gives them ballast. On a narrow link the trials cut the writes to about a third for the seconds before the node leaves.
  A sound link that holds writes up carries up to about 1 MB more for each trial, with 5 s between trials. At 500 kB/s that cost one writer about a quarter of its writes, and one waited 0.4 s.
- Behind a relay of 30 kB/s that pauses after each piece, the ballast makes the link time out, so trials do not end. The node then goes on alone only after about 27 s, and a write waits up to 6.5 s.
- A link of over 400 kB/s, or a peer within the fair delay, can still hold one writer to 100 or 50 writes a second with health OK. Those are the lines between slow and sound.
- An empty node still waits without a bound, since it must catch up before it answers.

## Attempts that failed

- One short limit for everybody made a peer with a hung disk diverge: the writer left before that peer had noticed its hang.
- A limit on each write's age split a healthy pair that had 31 MiB queued. It also left a narrow link as slow as before.
- Crediting only a node's own requests made it leave a sound link behind another client's queue, and a node that was behind then served old data. An independent tester found that. `nor_does_a_wait_behind_the_other_nodes_queue` fails on it.
- Crediting the time in which the node's own disk was busy let a steady stream of sales wait 20 s on a narrow link. The same tester found that. `sales_that_keep_coming_do_not_wait_ever_longer_on_a_narrow_link` fails on it.
- Adding up both directions let heavy traffic inwards excuse a narrow way out, and sales waited up to 36 s. And a node's share of the fair delay was diluted by the peer's writes, so that it left a sound link.
  A second independent tester found both. `a_node_is_not_slowed_in_its_own_eyes_by_the_peers_many_writes` fails on the second, and `heavy_traffic_inwards_does_not_excuse_a_narrow_way_out` guards against the first.
- The first probes compared the time of one right behind a block with that of a bare one. A relay that passes each piece on at once and then pauses delays the bare one, so one writer stayed at 28 writes a second with health OK. An independent check of the promises found that.
- The first trials (f039f69) sent one probe at a time, so a distant link idled between them. Sound links of up to 10 Mbit/s were left, and two writers diverged. They also let traffic inwards prove the way out wide. An independent tester found both.
- With three probes under way, a relay that pauses after each piece was silent for the link timeout, and no trial ended.

## Changed tests

`it_does_not_matter_where_the_links_delay_falls` demanded a split on a link of 7 ms a block behind a relay of 7 ms a block. The two work at the same time and carry 585 kB/s, so that was the fault of f039f69.
The case now must not split, in `nor_is_a_modest_link_behind_a_modest_relay`, and cases of 14 and 7 ms, in both orders, have its place.
In the simulator, a reset on a link that takes more than 10 ms for a block now loses all that was under way, as the sender's buffers would. No random schedule has so slow a link.
The first form of `heavy_traffic_inwards_does_not_excuse_a_narrow_way_out` passed without its fix, since the peer gave up first. It was written again with the same bound, and now fails without it.
