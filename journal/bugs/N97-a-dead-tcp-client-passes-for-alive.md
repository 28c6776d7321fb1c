# N97: The write of a TCP client whose end was never seen lands on a newer one

Status: fixed
Found by: an independent tester of the clients.

## How it showed

A node was paused for 0.2 s or more. A TCP client sent one write and died, and another connection then wrote that block. The second write was acknowledged, and the block read as the dead client's data.
That happened in 18 of 20 rounds if the client's host died, and in 6 of 6 if a client of the follower had sent `NBD_CMD_DISC` before it was killed.

## Cause

[N48](N48-a-dead-clients-tcp-backlog.md) doubted a client only behind a backlog of 32 KiB. Otherwise it took the lack of a FIN or a reset for a sign of life. A dead host sends neither, and a client that has asked to disconnect has sent its FIN already.

## Fix

Every TCP client is now in doubt at all times. **It is known to have been there only when it sent a request, and when a byte was sent that its TCP then acknowledged** (`clients/presence.rs`). N48's weaker signs have gone, and so has the reading past the quota that served them.

- A write waits if another connection's write to its blocks got its place more than 10 ms after that (`requests/unseen.rs`). A follower puts off its answer to the leader's question by the same test.
- It keeps its place meanwhile, so it waits only once. A follower then has the leader ask about it too, since the leader's own writes went on.
- What the link brings is dated by when the link had been read, since the process may be stopped in the middle of a turn.
- A long trim remembers which writes it has looked at, or it would use up the four bytes that can go ahead of its reply.

[N114](N114-a-dead-clients-write-after-a-resync.md) closed a gap in this. [N115](N115-dead-connections-one-after-another.md), [N116](N116-a-live-client-on-a-slow-network.md) and [N120](N120-tcp-writers-of-one-block-starve-each-other.md) were caused by it. Since N120, a write is dated by its arrival, and not by its place.

## Tests

`the_write_of_a_tcp_client_whose_host_died_in_a_pause_does_not_land_late`, `the_write_of_a_client_that_died_after_asking_to_disconnect_does_not_land_late` and `a_small_write_that_waited_for_a_slow_disk_to_read_its_block_does_not_land_late` have real processes, and fail on 72656f3.
`live_tcp_clients_that_all_write_one_block_are_neither_starved_nor_closed_by_pauses` holds the other side, and `unseen.rs` has unit tests. Both original cases now lose nothing. The simulator has no TCP.

## Cost

- A write over TCP that meets another connection's write to its blocks, and is 10 ms old, waits for its client's acknowledgement. An idle client delays that by 40 ms. If a further write to those blocks comes, all writes wait behind it.
- A client is closed if it keeps its own write waiting for 30 s, or others for 1.5 s. A live one that has acknowledged all four bytes that can go ahead, is asked a fifth time, and has no reply coming, gets EIO instead ([N139](N139-a-tcp-client-can-be-asked-only-four-times.md)).
- Each turn makes one more system call for each TCP client that has yet to acknowledge a reply. In one run of fio on a busy machine, random writes were within 6% of 72656f3. Four clients on two nodes that all wrote one block made 330 writes a second, where they made 530.
- A client that dies, and is succeeded within 10 ms of its last sign of life, counts as having written at the same moment as its successor. Without that, all writes that merely meet would wait.

## Attempts that failed

At first a write gave up its place during its first wait, so that a dead client would hold up nobody. A live client's trim was then passed by writes that had been read after it. `a_tcp_backlog_that_is_still_awaited_is_written_though_it_fills_the_quota` found that.

## Changed tests

Two unit tests in `presence.rs` held the weaker signs, and have gone with them. The other two make the same turns and assert the same dates, which are now called the backlog's.
