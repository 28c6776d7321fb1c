# Q383: With long timeouts, a node that was paused without a link reads old data

Status: fixed
Found by: an independent tester of the fix for [Q361](Q361-a-pause-uses-up-the-search.md).

## How it showed

Both nodes had a `link_timeout` of 10 s. One lost its peer, and stood still for some seconds. The peer started, looked for it in vain, and wrote alone.
The first woke on a sound link and read old data, in 8 of 8 tries.

## Cause

A node looked for its peer only after a pause beyond the link's timeout. But a peer's search does not depend on that.

## Fix

Without a link, a node looks for its peer after any pause of over 0.7 s, as it does with the default timeout (`Periods::pause_alone`).

The report blamed the grace after a closed link, which a pause uses up. To lengthen that was tried, and changed nothing, since the grace holds only writes.

## Test

`a_node_that_was_paused_without_a_link_looks_for_its_peer_however_long_the_timeouts_are`.

## Cost

With long timeouts, requests wait for one search after such a pause, unless the node has written alone.
