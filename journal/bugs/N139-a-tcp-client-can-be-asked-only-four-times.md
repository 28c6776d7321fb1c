# N139: A live TCP client's write fails if it needs a fifth sign of life

Status: open in part, for long requests and for the fifth sign of life
Found by: an independent tester of the daemon, and a developer who checked the cost of [N114](N114-a-dead-clients-write-after-a-resync.md).

## How it showed

A client that had acknowledged every byte at once was closed, because "it does not show that it is still there". Nothing was lost. There are two ways to that, both only over TCP.

- One write stays unanswered through five sessions in which its node follows, as when a node without a disk sends a large write over a link that flaps.
- A follower's client trims over 3 GiB in one request, while clients of both nodes keep writing inside that range, and the link's round trip is over 10 ms. Other writes then also wait for 1.5 s.

## Cause

Since [N97](N97-a-dead-tcp-client-passes-for-alive.md) a write may wait until its client's TCP acknowledges a byte. Only the four bytes of a reply's magic number can be sent before its outcome is known. Each session, and each piece of a long trim, may need one or two.

## What has been fixed

A client that has acknowledged all that it was sent is no longer closed. At the moment when it would have been, the write that waits fails with EIO instead (`Event::ClientCannotBeAsked`), and the log says why. That reply is the next question, and four more can follow it.
`a_live_tcp_client_that_has_acknowledged_all_four_early_bytes_is_not_closed` has real processes, and fails without that.

Since [K23](K23-a-dead-clients-delayed-write.md), each piece of a long request could use up a question in plain use (K46). So a write of data that has met a rival goes on whole, and a trim that has waited twice reserves the rest of its range (`writes/reserving.rs`). Other writes then wait for it.
`a_long_tcp_request_succeeds_although_others_keep_writing_inside_it` fails without that. A follower cannot hold the leader's clients back, and over 32 MiB of zeros with `NO_HOLE` would hold everybody for too long, so those two cases remain.

## What remains

The write still fails though its client is there, after 30 s, or 1.5 s if anything waits behind it. A trim may have been done in part. `a_live_tcp_clients_write_that_outlasts_five_sessions_succeeds` is expected to fail.

Exact ages and reservations on the leader were built, and undone ([T187](T187-an-age-from-a-clock-that-stood-still.md), [T188](T188-a-reservation-stops-sales.md)).

These were considered, and not built.

- To apply the write anyway brings back N97: a client that died after its fourth byte looks the same.
- A TCP keepalive needs no byte, but a closed socket that still has data to send answers it too.
- The leader could say at each meeting which blocks others have written, and could keep a long trim's place for all its pieces. That changes the protocol, and the order of writes that [N120](N120-tcp-writers-of-one-block-starve-each-other.md) relies on.

## Cost

A client that reconnects by itself would have sent the write again, and now sees the error.
Each such reply is a new question with 1.5 s of its own. So a dead client with several long trims under way can hold another client's write for 1.5 s for each of them. An independent tester measured about 3 s with two, where it had been 1.5 s.
