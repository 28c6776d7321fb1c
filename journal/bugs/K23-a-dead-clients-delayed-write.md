# K23: A dead TCP client's delayed write lands on a newer one

Status: open in part: fixed, but for a proxy in front of a shared volume
Found by: a review of the known limits.

## How it showed

Behind a proxy, where only the network has delayed the write, or where the successor writes within 10 ms ([N97](N97-a-dead-tcp-client-passes-for-alive.md)).

## Cause

A request's arrival counted as a sign of life, and each sign held for 10 ms more. But an NBD request has no date.

## Why the checks missed it

In their tests, a node always stood still.

## Fix

Both rules have gone. The only sign of life is a byte that the client's TCP has acknowledged, so a write waits for one if another connection has written its blocks since the last.

Linux delays that acknowledgement by 40 ms, but not once its program has read a second small packet. So the first question takes two bytes. The fifth byte of every reply is zero, and can now go ahead too, which leaves four questions as before.

## What else was tried

At first a client that had had those two bytes was no longer asked together with its host's other connections. Sixteen dead ones could then hold a write for 24 s. And with a look at the socket every 2 ms, writers of one block left a bystander under a quarter of its speed. It is now every 0.25 ms, but that test still failed 1 run of 5 under load, and 6 of 6 with two bytes for the second question too. For a while the 10 ms were back for a follower's answer to its leader.

The real cause was the queue: one write that waited behind an unseen client's stopped all behind it. Writes to other blocks now pass up to 128 of those (`Writes::next_in_queue`), and the 10 ms have gone for good.

To spare the connections of one program would miss the kernel's client, which sends a write again on another connection after a timeout.

## Test

`a_dead_clients_write_that_only_the_network_has_delayed_does_not_land_late`, `a_dead_clients_write_yields_to_one_made_on_the_other_node_a_moment_after_its_death`, `writes_that_wait_behind_an_unseen_clients_hold_up_none_to_other_blocks`, and `a_tcp_write_gives_way_to_all_that_began_since_its_client_was_seen`.

## Cost

Such a write takes a round trip and a few milliseconds more. So does the first write of a TCP client that was idle through 4,096 others or a reconnection of the nodes. If that client closes without waiting for the reply, its write is dropped. A follower's client that shares blocks with the leader's may be asked twice for one write, and can then wait 40 ms.

## What was left in 0.3.0

Behind a proxy, two runs look alike. In one, a client sends a write and dies, its successor writes, and the proxy then delivers the first write. In the other, the first client lives, and sends its write after the second. The node gets the same packets, and in the second run the write must land.

An independent review found that this holds only for NBD as it is used here. A token for each attachment in the export's name would tell the runs apart, if a rebuilt server rejected old tokens, and a predecessor's session were revoked before its successor was let in. That was not built, so this is open.

## In 0.4.0

On an exclusive volume, another ticket opens only once the old connection is closed, and a later connection of the same ticket overtakes it: see [tickets](../tickets.md). On a shared volume the two runs still look alike, and that is a limit. Tests: `a_dead_clients_write_in_a_proxy`.

## The test of what is open

`a_proxy_does_not_deliver_a_dead_clients_write_late_to_a_shared_volume` is expected to fail.
