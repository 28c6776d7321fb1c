# Q91: A sound pair splits on a host that stalls

Status: fixed, but for what the last section lists
Found by: an independent tester, and [the storm](../storm.md#500-pairs-the-answers).

## How it showed

Both nodes stood still in turns, for 0.12 to 0.18 s about once a second. At 20 sales a second the pair split 7 to 9 times in two minutes, and its sales were on one disk for over half of the time.

## Cause

- The writer noticed a stall of its own only if a write was in flight as it began, but counted each of its peer's.
- It left once stalls took a twentieth of its time, where G60 allows a tenth. It did so at the next write, however quick.
- A rest gave nothing back, so the next hiccup began another. One long wait and its aftermath passed for a fault that lasts.
- Waits behind the resync's blocks counted in full, and so did a silence of the link against what was left for the peer.

## Fix

The node also measures how late its heartbeat's timer is. The peer has one account in place of two, which an eleventh of the time fills, and the node leaves only in a wait of over 0.1 s.
A rest gives its time back once the pair has mirrored for 1.4 s with no long wait. The long rest takes more than one earlier wait. Time behind the resync's blocks counts for a quarter.
[Leaving a slow peer](../leaving.md#one-account-and-a-tenth) has the options.

**Cost:** a peer that stalls for up to an eleventh of the time is now kept, and so is one that stalls up to five times as long as the writer's own host does. A short, dense burst is left a little sooner than before.
While little patience is left, the pulse says so in a field that earlier builds of 0.4.0 know.

## Tests

In the simulator's `long_waits.rs`: `a_pair_whose_nodes_stall_alike`, `a_peer_whose_stalls_take_under_a_tenth`, `the_only_writer_leaves_only_in_a_long_wait`, `a_rest_gives_the_patience_back`,
`the_pair_is_level_as_soon_as_one_hang_and_its_aftermath` and `a_wait_behind_the_resync`. One pause or hang alone never cost the long rest, in the simulator or on real daemons. `the_pair_is_level_as_soon_as_one_pause_or_hang` keeps it so.

## What is left

- The writer cannot tell that its peer's sweep causes a wait. It allows for that only as far as its own commits are slow too.
- Stalls of the peer alone that add up to over a second within a few still split the pair. G60's tests want such a fault left within 2 s of waits.
