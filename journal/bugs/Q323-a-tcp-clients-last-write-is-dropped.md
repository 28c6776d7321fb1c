# Q323: A TCP client's last write is dropped after an idle second

Status: fixed, up to the limit of 262,144 writes
Found by: an independent tester of [Q320](Q320-writes-that-wait-are-dropped.md)'s fix.

## How it showed

Beside the peak, a TCP client idled for a second, sent one write and a clean disconnect, and closed. The write never took effect, in 10 of 10 tries, although nobody else wrote its block.
829a8b69 and 0.3.0 do the same. With no load, no idling or a Unix socket it took effect.

## Cause

Such a client is in doubt from its last sign of life, but the node remembered other writes only from when this one was sent. It then took any block for overwritten, and could not ask a client that has closed.

## Fix

The node remembers every write since the oldest last sign of life of its writable TCP connections (`Client::unpassed_from`). The rule that judges a write is unchanged, and only knows more.

**Cost:** while such a connection is idle, the node keeps up to 12 MiB. Its next writes each search that record, where they used to wait for a sign of life. That search caused [Q482](Q482-idle-clients-bursts-stall-all-writes.md).

## What is left

The write is still dropped if its client was idle through over 262,144 others, which is 17 s of the peak, or through a reconnection of the nodes. Three ways past that were rejected without a trial:

- Asking an idle client now and then. Only five bytes can go ahead of a reply.
- Taking an answered keepalive for a sign of life. A closed socket that still has data to send answers those too, so a dead client's write could land.
- A date for each region of the volume. A database's writes touch every region that is in use, and a date for each block takes too much memory.

## Test

`an_idle_tcp_clients_last_write_is_carried_out_after_a_clean_disconnect`. The tester's case lost none of 10 writes.
With the client and the peak on either node, 4 of 4 such writes landed, against none before. Eight whose block another connection had written 3 s earlier were all dropped, as they must be.
`a_client_that_was_idle_for_long_has_only_the_rivals_of_its_own_blocks` is expected to fail.
