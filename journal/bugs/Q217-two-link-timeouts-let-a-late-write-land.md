# Q217: With two values of `link_timeout`, a late write destroys a newer one

Status: fixed, but beside an earlier release
Found by: an independent tester.

## How it showed

One node had 10 s, and the other the default. The first stood still for 0.2 to 0.5 s, and its old write then landed on an acknowledged one, in 11 of 16 tries. After a pause of 2 s it read old data, in 14 of 14.

## Cause

A node beat its heart, and judged its pauses, by its own value. But its peer goes on without it by the shorter one.

## Fix

A pulse tells a value that is not the default, and the peer answers with its own. Heartbeats and pauses then go by the shorter. Beside an earlier release, which tells nothing, the bug stays: keep the values equal there.

A second tester showed that the next heartbeat was still due by the longer value, just after a start. It is now brought forward.
The peer's value can also be lowered during a pause, and then only its lease of 5 s holds it back. So a node that has stood still for most of a lease looks for its peer if the link then ends.
A write that the memo holds up now becomes late by the shorter value too. That has no test of its own.

**Cost:** one optional field in the pulse, which a pair with the defaults never sends.

## Test

`a_node_judges_its_pause_by_its_peers_shorter_link_timeout`, `a_node_beats_faster_as_soon_as_it_hears_of_a_shorter_link_timeout`,
`a_node_looks_for_its_peer_if_that_ones_link_timeout_was_lowered_during_its_pause`.
