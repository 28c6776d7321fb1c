# N120: TCP writers of the same blocks hold everybody up, and can split a sound pair

Status: fixed
Found by: an independent tester of the mends of N97.

## How it showed

TCP clients on both nodes of a shared volume kept writing the same blocks. After one stall of 20 ms, a bystander fell from 165 writes a second to 7, and a node left its peer as too slow.
With such a stall every 0.27 s, the pair diverged within a minute in 6 runs of 6. Unix sockets were not affected, and nor was 72656f3. No loss was seen.

## Cause

[N97](N97-a-dead-tcp-client-passes-for-alive.md) caused it. A write waits for its client's acknowledgement, which that delays by 40 ms, if another got its *place* more than 10 ms after that client was last seen.
All writes waited behind the first. So each got its place 40 ms after the one before, and made the next one wait in turn. Six writers made a round every 130 to 220 ms, for as long as they went on. The waits were also charged to the peer.

## Fix

What matters is whether the other write *began* after the client had gone. Being held up does not make it newer.

- A write is dated by when it had reached the node (`requests/unseen.rs`). The leader's question says how long ago all earlier writes had begun, and the follower needs a sign of life only since then.
- A follower cannot date the leader's writes, and does not stop them by waiting. If only those are in the way, it forwards the write at once, in a form that makes the leader ask. The proof is then needed once, where it was needed twice.
- When writes are held up for a client of this node, all its TCP writers are asked at once.
- The follower's answer says how long it waited for its client, and neither node adds that to its peer's debt (`node/patience.rs`).

## Tests

`tcp_clients_that_all_write_one_block_starve_no_bystander_after_short_stalls` has real processes, and fails without the fix. `unseen.rs` has two more unit tests.
In the original cases the bystander now makes 100 to 280 writes a second on a busy machine, and the pair stays connected. Unix sockets did about a tenth better at the same time.
The original cases of N97, [N114](N114-a-dead-clients-write-after-a-resync.md), [N115](N115-dead-connections-one-after-another.md) and [N116](N116-a-live-client-on-a-slow-network.md) still pass.
Clients that died at random moments around stalls and resets, beside such writers, replaced no newer write in 142 rounds. With 72656f3 they did in 13 of 41.

## Cost

- Protocol 16: the question and its answer each have one more field.
- A follower's client whose write meets only the leader's has 1.5 s to acknowledge, where it first had 30 s. If it is dead, a further write to those blocks holds up both nodes for that long, and not only the follower.
- If the link's round trip is over 10 ms, such writers still wait for one acknowledgement in each round. At 12 ms, they and the bystanders made half to two thirds of what Unix sockets did.
- A leader's wait for its own client still counts on the follower. It comes once for each stall.

## Changed tests

The expected failure wanted 60 writes from a bystander on the leader in each of 40 rounds of eight stalls, which a stall of the machine's own disk can prevent. It now runs beside a pair with Unix sockets, under the same load, and the stalls take turns between the nodes.
A bystander on each node must make those 60 in every round, or else a third of what its twin makes, and a quarter of that in all. No writer may fail, and neither node may leave the other as too slow.
A form with 32 stalls and one total was [weaker](../changed-tests/round-5.md).

That form could fail on a crowded machine, and the test was at fault. Five copies shared two cores with 24 busy loops, and one failed with 25 writes against the twin's 80.
There both pairs make 20 to 45 writes in a round, but now and then the scheduler favours one pair for a moment: rounds had 26 against 464, and 123 against 29. The TCP pair made no fewer in such a round than in any other. With Unix sockets on both pairs, rounds had 29 against 69, and 82 against 33.
So one round of the twin does not show what the machine could do for the other pair. The floor now goes by the twin's slowest of that round and the two beside it. It is still 60 wherever the twin keeps up 180, and the stalls, the load and the other demands are unchanged.
An independent check agreed. With Unix sockets on both pairs, where this bug cannot occur, the old rule failed 3 of 4 such crowded runs, and the new one still failed 1. On 4758c70 the new form failed 4 of 4, and flagged 217 of the old rule's 218 starved rounds.
The first form, which had no twin, once failed at a load of over 80. In the crowded runs Unix sockets made under 60 in nearly every round too, so load alone is enough to explain that.
The new form passed in 5 crowded runs of 5, and fails on 4758c70 in 2 of 2, where most starved rounds have about 20 writes against 300 to 600.
