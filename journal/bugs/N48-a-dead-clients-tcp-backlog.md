# N48: The TCP backlog of a client that died in a pause lands on a newer write

Status: fixed
Found by: an independent tester of the clients.

## How it showed

A node was paused. A client sent it 16 MiB over TCP, hung, and was killed. Another connection then wrote one of those blocks, and was acknowledged once the node woke.
The block read as the dead client's data, in up to 6 of 6 rounds. It was the same with the newer write on the other node, if the link held.

## Cause

The end of a TCP connection comes behind all its data, and that waited in the client's kernel behind a closed window. So the daemon took the client to be there while it read and submitted the backlog.
The backlog's date was compared only with what the peer had written alone. A client that had filled its quota, behind a hung disk or a short cut, was hidden in the same way.

## Fix

The rule for forwarded writes now holds for all: **a write passes a newer one to its blocks only if its client was still there after that one.**

- The daemon (`clients/presence.rs`) calls a TCP client *unseen* once it has left 32 KiB of it unread for 10 ms, for whatever reason, and tells the core when it was last seen. It counts bytes on the socket, so TLS makes no difference.
- It is seen again when it has sent more than a kernel holds, when its socket has stayed empty for 250 ms (2 s in the middle of a request), or when a reply has drawn no reset for 250 ms.
- The core (`requests/unseen.rs`) parks a write of such a client if another connection, on either node, has written its blocks since. A follower puts off its answer to the leader's question in the same way. All other writes go on.
- If parked writes fill the client's quota, the daemon reads past that, to find the end.

## Tests

With real processes: `the_tcp_backlog_of_a_client_that_died_in_a_pause_does_not_land_late` (either node, and the newer write on either) and
`a_forwarded_write_is_not_awaited_by_a_client_that_died_behind_a_tcp_backlog`. Both were seen to fail without the fix.
`the_tcp_backlog_of_a_client_that_died_behind_a_hung_disk_does_not_land_late` passes without it too: there the quota is freed only by replies, and on loopback their reset comes at once.
`a_tcp_backlog_that_is_still_awaited_is_written_though_it_fills_the_quota` holds the other side, and `presence.rs` has unit tests.
The original case now loses 0 of 6 in each of its rows, and so it does over TLS, where 1a0547d loses 5. A network with delay or loss was not tried. The simulator has no TCP, and does not make clients unseen.

## Cost

After such a stall, a live client's write to blocks that another connection has just written waits for about 250 ms. A client is closed if more than 30 MiB would have to be read past its quota. The cost in speed was not measured.
No format or message changes.

## What no node can tell

A live client that sends a write and waits, and a dead one whose remaining packets are lost, give the node the same bytes for as long as the loss lasts. The first must be answered. So the times above are limits, and the documents state them.

## Attempts that failed

None was built. Holding every write of an old backlog would delay the first large write after each idle moment, since a sleep looks like a pause. Refusing those that overlap would give errors to live clients with several connections.
