# Q217: With two values of `link_timeout`, a late write destroys a newer one

Status: fixed
Found by: an independent tester.

## How it showed

One node had 10 s, and the other the default. The first stood still for 0.2 to 0.5 s, and its old write then landed on an acknowledged one, in 11 of 16 tries. After a pause of 2 s it read old data, in 14 of 14.

## Cause

A node beat its heart, and judged its pauses, by its own value. But its peer goes on without it by the shorter one.

## Fix

A pulse tells a value that is not the default, and the peer answers with its own. Heartbeats and pauses then go by the shorter. Beside an earlier release, which tells nothing, the bug stays: keep the values equal there.

**Cost:** one optional field in the pulse, which a pair with the defaults never sends.

## Test

`a_node_judges_its_pause_by_its_peers_shorter_link_timeout`.
