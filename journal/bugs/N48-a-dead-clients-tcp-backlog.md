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
- It is seen again when its TCP has acknowledged a byte that was sent after that. A closed socket answers with a reset, so no time enters the proof. If no reply is ready, one byte of the next reply's magic number goes ahead.
- Until then, whatever is read from it is dated no later than when it was last seen. That date also decides whether a write is late.
- A magic number has four bytes. Only a client that has acknowledged all four and is in doubt again, with still no reply ready, is judged by weaker signs: it has sent more than a kernel holds, or its socket has stayed empty for 250 ms (2 s in the middle of a request).
- The core (`requests/unseen.rs`) parks a write of such a client if another connection, on either node, has written its blocks since. A follower puts off its answer to the leader's question in the same way. All other writes go on.
- If in that last case parked writes fill the client's quota, the daemon reads up to 30 MiB past that, to find the end, and then waits for a reply to ask with.

[N97](N97-a-dead-tcp-client-passes-for-alive.md) has since made every TCP client unseen at all times, and has removed the weaker signs.

## Tests

With real processes: `the_tcp_backlog_of_a_client_that_died_in_a_pause_does_not_land_late` (either node, and the newer write on either) and
`a_forwarded_write_is_not_awaited_by_a_client_that_died_behind_a_tcp_backlog`. Both were seen to fail without the fix.
`the_tcp_backlog_of_a_client_that_died_behind_a_hung_disk_does_not_land_late` passes without it too: there the quota is freed only by replies, and on loopback their reset comes at once.
`a_tcp_backlog_that_is_still_awaited_is_written_though_it_fills_the_quota` holds the other side, and `presence.rs` has unit tests.
The original case now loses 0 of 6 in each of its rows, and so it does over TLS, where 1a0547d loses 5.
`the_tcp_backlog_of_a_client_does_not_land_late_though_its_last_packets_are_lost` was seen to fail with the first fix alone, and `a_reply_that_was_begun_early_is_whole_whatever_it_answers` checks the bytes that go ahead.
The second tester's cases, with networks of 20 and 100 Mbit/s and with a short loss, now lose nothing. No test in the repository has a slow network, or waits out the 30 s. The simulator has no TCP, and does not make clients unseen.

## Cost

After such a stall, a live client's write to blocks that another connection has just written waits for a round trip, with the client's delayed acknowledgement. A client is closed if that takes 30 s, or 1.5 s while the leader waits for it too. The cost in speed was not measured.
No format or message between the nodes changes. A reply that was begun early is a structured one, if the client has agreed to those.

## What no node can tell

A proxy acknowledges for a client that is dead. And a write that the network alone delays, while the node reads all that arrives, looks like one that was sent later.
For the same reason, once a live client has been seen, the rest of its backlog on a slow network may count as new. It is then written rather than failed, while its client still waits for it.

## Attempts that failed

The first fix took an empty socket, or a reply that drew no reset for 250 ms, as proof, and trusted the date of a backlog, which ended at the first empty socket after 50 ms.
A second independent tester broke it: at 20 Mbit/s it lost a write in 11 of 11 rounds, and with 30 ms of packet loss in 5 of 20.
It also closed live clients: under the benchmark's load a plain cut did so every time, since each doubt read 8 MiB more past the quota until there was no room.
`busy_tcp_clients_that_write_the_same_blocks_are_not_closed_by_a_cut` holds that, and was seen to fail with the first fix.

Two other ways were not built. Holding every write of an old backlog would delay the first large write after each idle moment, since a sleep looks like a pause. Refusing those that overlap would give errors to live clients with several connections.

## A silent client of the follower

A third tester found that the 30 s held up every write of both nodes if the leader had asked about that client, until the pair separated and diverged. Such a client is now closed after 1.5 s.
`a_silent_tcp_client_of_the_follower_does_not_part_the_pair` fails without that, and the tester's case passes.

## Changed tests

Three unit tests in `presence.rs` changed with the proof. Two now enter the fallback explicitly, and one needs an acknowledgement where it waited 250 ms.
