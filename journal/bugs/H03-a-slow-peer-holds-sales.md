# H3: A bad link or a slow peer holds a write for as long as it lasts

Status: fixed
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

`a_node_with_one_write_in_flight_goes_on_alone_beside_a_narrow_link` failed without the probes, as it was expected to. `either_node_leaves_a_narrow_link_with_slower_disks_or_two_writes_or_small_ones` varies it and fails without them too,
and `a_distant_link_or_a_busy_machine_or_a_slow_disk_is_not_taken_for_a_narrow_link` has what must not split. The drill's `trickle` then passed 12 runs of 12, in 20 to 28 of its 60 s.

`a_node_goes_on_alone_behind_a_relay_that_pauses_after_each_block` was expected to fail until the trials, and `a_narrow_link_is_left_wherever_its_delay_falls` varies it. `a_link_with_room_for_several_times_its_load_is_not_narrow` has trials that must pass.
`a_single_writer_goes_on_alone_behind_a_relay_that_pauses_after_each_piece` has real processes.

`a_link_that_is_both_distant_and_modest_is_not_narrow` and `the_peers_writes_do_not_prove_the_way_out_wide` fail with the trials of f039f69.
With real processes, four relays of 500 kB/s to 1.25 MB/s, with round trips of up to 90 ms, now stay connected. Beside one of 130 kB/s in one direction, with 640 kB/s of writes in the other, the node goes on alone after 14 s.
So it does within 14 s behind four relays of 60 to 280 kB/s that pause before or after each piece, or are a token bucket.

## Waits that outlasted the bound

On half of all seeds `heavy_traffic_inwards_does_not_excuse_a_narrow_way_out` broke its bound of 10 s. A search over narrow links, flaps, the peer's load and nodes that are behind found more such waits. There were three causes.

- A follower's write began its wait anew for its second trip over the link. It now counts from its arrival: `a_sales_wait_does_not_begin_again_with_its_second_trip`.
- What the link had carried quickly excused a wait that came afterwards, and a read waited 30 s. The wait now counts from its lowest point: `what_a_link_has_carried_does_not_excuse_a_wait_that_comes_afterwards`.
- On each new link, what came in counted until the way out was seen to be backed up. It now counts only once the peer has what went out meanwhile, and for a write that has outlasted a link only once the new link is a second old: `flaps_do_not_excuse_a_narrow_way_out_anew_each_time`.

Each test fails without the fix. In 300 runs of that search the longest wait is now 7.0 s.

## Sound links that those rules left

An independent tester found that 4388c9c made the follower leave a sound link of 6 MB/s behind the leader's deep queue, and the pair could diverge. Two rules caused it.

- If the peer's word came over 0.5 s late, what had come in excused one second at most. But the link's buffers delay that word, and a write of 8 MiB counts only once it is whole, for two seconds at once. So the writes' debt grew by a quarter of a second each second.
  The cap now applies only if the word is over 3 s late: `a_follower_stays_behind_a_deep_queue_on_a_link_with_long_buffers`.
- What came in excused nothing for a write that had outlasted a link, so one reset was enough. It is now only put off, for the new link's first second. `a_follower_stays_behind_a_deep_queue_after_a_reset` has two cases, and each fails with the old rule put back. A case whose way back was narrow during the reset lost the link again either way, and was not traced.

The first test fails on 4388c9c. With real processes, buffers of 1 to 1.8 MB and no fault, nobody gave up in 6 runs, where 4758c70 did in 3 of 6. Nor did anybody after one reset, or with a reset every 10 s.
With a narrow way out, heavy traffic inwards and a reset every 0.3 to 4 s, the longest wait in 24 simulated runs was 6.9 s.

## Lost packets

At 10% packet loss one writer got 20 to 50 writes a second with health OK. Nine quick writes each earned the fair delay, and that paid for the tenth, which waited 200 ms for TCP's timer.
Now, for a second after the link has stalled, no write earns more than it took. A stall is a pulse that shows bytes to have arrived only after one and a half heartbeats, so the peer's disk cannot cause one.
The writes' waits then add up only while the node makes under a third of the writes that it would make alone.

`a_node_with_one_write_in_flight_goes_on_alone_beside_a_link_that_loses_packets` and `a_lossy_link_is_left_whichever_way_it_loses_packets` fail without that.
`fewer_lost_packets_or_as_many_stalls_of_the_peers_disk_do_not_split_the_pair` has what must not split.
With real processes at 10% loss, either node went on alone in 20 to 46 s. With syncs of 2 ms, where the loss left a seventh of the writes, the first give-up took 30 s and the second had not come after 60 s. At 1% the pair stayed connected.
Six sound pairs that shared two cores with 24 busy loops, on a machine that was overloaded anyway, never had half a second on their accounts.

On a link that is known to be narrow, what comes in now excuses nothing, so `over_4_mib_a_second_of_the_peers_writes_do_not_excuse_a_narrow_way_out` passes. A wrong trial does not split a busy pair: the trials go on, and must keep failing until the limit is reached.

## Health while the node stays

An independent check of the promises found O16 broken. At 10% packet loss one writer made 44 sales a second with health OK for 25 s, since health spoke only once the node had left twice.

Leaving needs much proof, because a mistake can diverge the pair. A warning does not, so it now has a measure of its own (`node/lag.rs`), which nothing else reads. Health says `PEER_LAGS` after three bad seconds in seven, and until seven have passed without one.
In a bad second the writes wait for a third of the time longer than a fair peer would make them. What comes in excuses nothing there, and for some seconds after a stall no write earns more than it waited for the peer.

With real processes at 10% loss, on either node, with disks in memory or on a busy disk, the warning came after 3.6 to 6.3 s in 6 runs of 6. Health was not OK again in their 30 s.
The tests are `health_warns_of_lost_packets_long_before_the_node_leaves`, `health_warns_of_a_narrow_way_out_that_the_peers_writes_excuse` and, with real processes, `health_warns_of_a_link_that_loses_packets_while_the_pair_still_mirrors`. The last fails on 4758c70.
`the_warning_of_lag_ends_by_itself_and_one_long_stall_does_not_cause_it` and the test after it have what must not warn.
A first form let each quick write earn all that it took, and forgot a second in which the lease had lapsed. With real processes it was silent for up to 15 s at a time.

## Distance is not a bug

A steady writer leaves a link whose round trip exceeds the fair delay. A test that was expected to fail demanded that it stay at 80 ms, where it makes 12 writes a second and would make hundreds alone.
That contradicts the requirement that a pair which is slowed to a small part of its speed goes on alone. A link that is 80 ms long delivers the same bytes at the same times as a short one behind a standing queue of 80 ms, so no node can stay on one and leave the other.
And the lossy link, which must be left, allows three times as many writes. `a_distant_link_is_left_only_if_it_holds_sales_back` now demands that five sales a second stay mirrored, and that a steady writer goes on alone with `PEER_SLOW`.

## The last cases

For the only writer, which is what a depot has, this is fixed by [its impatience](../impatience.md). `the_only_writer_leaves_a_lossy_link_even_with_a_slower_disk` is the lossy case below, and passes. All that follows holds only while both nodes write, or with `patience = "0s"`.

An independent tester found that `PEER_LAGS` can stay away at 10% loss. With a writer that paused for 100 ms between sales, writes took 29 to 43 ms on average and health was OK in most samples. With busy CPUs the first warning took 6 to 29 s, and came and went.
For that reason `health_warns_of_a_link_that_loses_packets` failed 7 of 20 runs when five copies shared two cores with 24 busy loops. It passed 36 of 36 on 32 cores at a load of 100.

A node is late to leave a lossy link. Each quick write earns what it took, which includes its own commit, so a slower disk pays for more of each stall. It used to have to prove that twice, and now rests from the first time, so `a_node_with_a_slower_disk_leaves_a_lossy_link_too` passes.
The warning's stricter sum could decide this too. That was not built: a peer whose process is short of time looks like a lossy link, and would be left sooner as well.

Four more had tests that were expected to fail, and now pass. [way-out](../way-out.md) tells how.

- The peer's writes excused a narrow way out: `the_peers_writes_excuse_no_narrow_way_out_with_a_dozen_writes_in_flight`.
- Long buffers passed for one: `a_follower_stays_if_the_buffers_hold_over_three_seconds`.
- A message counted only once it was whole: `a_follower_stays_if_a_reset_cuts_a_very_large_write_short`.
- The simulated link was narrower than the test thought: `a_sound_link_of_500_kb_a_second_is_never_left`.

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
- A peer whose process stands still for over 150 ms again and again looks like a lossy link. One that did so half of the time, behind a round trip of 4 ms, was left once in a minute.
- A way out that is backed up by less than 3 s is excused by what comes in, unless it is narrow.
- `PEER_LAGS` also shows on a sound link, while a node's writes wait behind its peer's deep queue or for a peer that is short of time. It outlasts its cause by up to 7 s.
- An empty node still waits without a bound, since it must catch up before it answers.

## Attempts that failed

- One short limit for everybody made a peer with a hung disk diverge: the writer left before that peer had noticed its hang.
- A limit on each write's age split a healthy pair that had 31 MiB queued. It also left a narrow link as slow as before.
- Crediting only a node's own requests made it leave a sound link behind another client's queue, and a node that was behind then served old data. An independent tester found that. `a_wait_behind_the_other_nodes_queue_does_not_split_the_pair` fails on it.
- Crediting the time in which the node's own disk was busy let a steady stream of sales wait 20 s on a narrow link. The same tester found that. `sales_that_keep_coming_do_not_wait_ever_longer_on_a_narrow_link` fails on it.
- Adding up both directions let heavy traffic inwards excuse a narrow way out, and sales waited up to 36 s. And a node's share of the fair delay was diluted by the peer's writes, so that it left a sound link.
  A second independent tester found both. `a_node_is_not_slowed_in_its_own_eyes_by_the_peers_many_writes` fails on the second, and `heavy_traffic_inwards_does_not_excuse_a_narrow_way_out` guards against the first.
- The first probes compared the time of one right behind a block with that of a bare one. A relay that passes each piece on at once and then pauses delays the bare one, so one writer stayed at 28 writes a second with health OK. An independent check of the promises found that.
- The first trials (f039f69) sent one probe at a time, so a distant link idled between them. Sound links of up to 10 Mbit/s were left, and two writers diverged. They also let traffic inwards prove the way out wide. An independent tester found both.
- With three probes under way, a relay that pauses after each piece was silent for the link timeout, and no trial ended.

## Changed tests

`a_narrow_link_is_left_wherever_its_delay_falls` demanded a split on a link of 7 ms a block behind a relay of 7 ms a block. The two work at the same time and carry 585 kB/s, so that was the fault of f039f69.
The case now must not split, in `a_modest_link_behind_a_modest_relay_is_never_left`, and cases of 14 and 7 ms, in both orders, have its place.
In the simulator, a reset on a link that takes more than 10 ms for a block now loses all that was under way, as the sender's buffers would. No random schedule has so slow a link.
The first form of `heavy_traffic_inwards_does_not_excuse_a_narrow_way_out` passed without its fix, since the peer gave up first. It was written again with the same bound, and now fails without it.

`a_node_with_one_write_in_flight_goes_on_alone_beside_a_link_that_loses_packets` could never pass. It let 200 ms go by after every tenth write even when the node was alone, which allows 1,500 sales, and it demanded 2,500.
The stall now ends when that write is answered. The seed, the times and the number are the same, it also demands `PEER_SLOW`, and it still fails on 4758c70, with 1,211 sales.
`a_wide_link_is_not_left_for_its_distance_alone` was expected to fail, and is replaced as [said above](#distance-is-not-a-bug).
