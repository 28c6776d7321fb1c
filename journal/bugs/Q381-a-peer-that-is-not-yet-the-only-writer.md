# Q381: Beside a peer that is not yet the only writer, a late write destroys a newer one

Status: fixed in part
Found by: a review of the fix for [Q360](Q360-a-short-pause-without-a-lease.md).

## How it showed

A node was behind in a resync, and its client had written last. It stood still with a write in its socket. The peer had the manual's short settings, and its next write made it the only writer.
It left after 0.27 s and acknowledged that write, and the older landed on top, in 3 of 3 tries.

In the simulator, with timeouts of 10 s and no only writer, the same happened after a pause of 0.5 s between the verdict and the feed.

## Cause

A node without a lease counted a short pause only if the peer had already said that it was the only writer. Otherwise it went by half of the timeout, although a leader waits for nothing before its feed.

## Fix

Without a lease, the least patience also counts in a session in which this node's clients have not written for a second. The peer needs two such seconds to become the only writer.
A guest needs none of that, since its host waits for its roll call. The first try included guests, and a test showed that their writes then failed without need.
While both nodes write, a pause counts from 0.35 s at the latest, however long the timeouts are.

## What was left

While both nodes write, or after a restart of the last writer, a write that sat through a shorter pause may still land on one that the leader made alone before its feed.
The two were in flight together, and the pause is not the cause: a write that merely waits for the meeting lands in the same order.
To count every pause of 22 ms there would fail live writes on any busy machine.

## Test

`a_write_gives_way_if_the_peer_becomes_the_only_writer_in_the_pause`, `a_write_gives_way_after_a_pause_in_a_meeting_with_long_timeouts_although_both_nodes_write`. The case on real daemons passed 3 of 3 times.

## Cost

On a shared volume, an idle node that is behind looks at its clock every 11 ms.
