# Q217: With two values of `link_timeout`, a late write destroys a newer one

Status: fixed
Found by: an independent tester.

## How it showed

One node had 10 s, and the other the default. The first stood still for 0.2 to 0.5 s, and its old write then landed on an acknowledged one, in 11 of 16 tries. After a pause of 2 s it read old data, in 14 of 14.

## Cause

A node beat its heart, and judged its pauses, by its own value. But its peer goes on without it by the shorter one.

## Fix

Each pulse tells its sender's value. Heartbeats and pauses then go by the shorter.

A second tester showed that the next heartbeat was still due by the longer value, just after a start. It is now brought forward.
The peer's value can also be lowered during a pause, and then only its lease of 5 s holds it back. So a node that has stood still for most of a lease looks for its peer if the link then ends.
A write that the memo holds up now becomes late by the shorter value too. That has no test of its own.

An earlier release tells nothing. While it is not the only writer, its leases are as long as its timeout, and that counts. Otherwise the default counts, or less if it has shown less.
Its timeout may then be as short as its last lease, so a node asks five times within that. One that gets no leases takes the least patience for its peer's. Either looks for its peer if the link ends after a pause.
To take the only writer's lease for its timeout would not do: with a patience of 30 ms, every pause of 50 ms would end the link. The gaps between its pulses were not used, since news shortens them and stalls lengthen them.

Beside 829a8b69 with 700 ms, a node with 10 s lost the newer write in 5 of 5 tries, and now in none. Beside 0.3.0 with 200 ms it was 4 of 4, and now none.

**Cost:** one optional field in the pulse. Beside an earlier release that is the only writer, a node asks for up to 100 leases a second, and meets again after a pause of 0.7 s, however long both timeouts are.

## Test

`a_node_judges_its_pause_by_its_peers_shorter_link_timeout`, `a_node_beats_faster_as_soon_as_it_hears_of_a_shorter_link_timeout`,
`a_node_looks_for_its_peer_if_that_ones_link_timeout_was_lowered_during_its_pause`,
`a_late_write_gives_way_beside_an_earlier_release_with_a_shorter_link_timeout`, `a_node_looks_for_an_earlier_release_that_its_shorter_link_timeout_has_made_leave`.
