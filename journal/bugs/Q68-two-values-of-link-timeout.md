# Q68: A change of `link_timeout` cuts sound pairs, and a long one holds writes

Status: fixed
Found by: an independent tester.

## How it showed

While one node had 10 s and the other the default, the pair was cut about once a second. With 2 minutes, a clean stop of the peer held writes for 34 s, where 5 s is promised.

## Cause

Each node beat for its own timeout, and not for its peer's. And the grace after a closed link was two sevenths of the timeout, with no cap.

## Fix

A node that has heard nothing for four of its heartbeats pings its peer, which every release answers. So the nodes need not tell each other their timeouts. The grace is no longer than a lease.

`fleet set` still waits for the slowest node of all pairs before each pair's second node.

**Cost:** three more small messages before a cut is found.

## Test

`a_pair_with_two_values_of_the_link_timeout_is_not_cut`, `a_long_link_timeout_holds_a_write_for_five_seconds_after_the_peer_has_closed_the_link`.
