# Lighter turns: what a full event loop makes a write wait for

**Problem.** In a divergence's fetch both loops are 97% busy, and most of a write's time is [computing](where-the-time-goes.md#the-lived-in-cycle-on-an-idle-machine).

## The profile

This is one loop of 829a8b69, by `perf` with call graphs, on a crowded Intel Xeon with both stores in memory. Each column is two seconds of one run.

| % of the loop's samples | A database's fetch | 4 x 32 writes | 4 x 32 reads |
|---|---|---|---|
| The store, with its checksums | 38 | 21 | about 40 |
| Sending replies | 8 | 9 | 21 |
| Receiving requests | 5 | 6 | 12 |
| Searching the writes in doubt: for each read, each save, and each of the service's notes | 7 | | |
| Searching a write's rivals | under 1 | 4 | |
| Moving each write from list to list | 0.5 | 2 | |
| Waking other threads | 4 | 6 | 2 |

The allocator has 3%, and no other source file as much. The reads' column is of a later build.

## Less for each write

| Change | Its share of the samples |
|---|---|
| **An index of the writes in doubt.** A cut under load leaves 2,048 for the whole divergence. The service's note no longer sorts them either, which took 0.3 ms at a time | 7 to under 1, in the fetch |
| **A write stays in one box,** and its rivals' blocks are searched several at a time | Not measured apart |
| **Messages' heads, and the short writes that the courier receives, are carved from larger allocations.** A busy client is read without a copy | Not measured apart. They had 1 to 2 each |

A binary search for the first rival was worse than the plain search under a database's load (0.7% for about 0.4), since it visits cold memory. It now doubles its reach from the newest.

The rest of the figures are from an idle 32-core AMD EPYC virtual machine, with a on the disk and b in memory, and three runs of each variant in turns:

    twinvol-bench --fresh --dir-b /dev/shm cycle --traffic database --idle-blocks 0 --split 3 --phase 3
    twinvol-bench load URI --depth 32 --seconds 3

| Each run | 3c72ef55 | With all of those | And a thread for the replies |
|---|---|---|---|
| The fetch, s | 2.7, 2.4, 2.6 | **1.9, 2.0, 2.4** | 2.2, 2.2, 3.1 |
| its p99, ms | 17.2, 9.4, 7.8 | 12.7, 8.4, 10.3 | 10.4, 12.0, 12.1 |
| Diverged, p50, ms | 7.6, 2.3, 2.4 | 2.3, 2.0, 2.3 | 2.2, 1.9, 2.2 |
| Both write alone, p50, ms | 1.8, 1.5, 1.4 | 1.6, 1.4, 1.5 | 1.8, 1.7, 1.7 |
| Cores of both, diverged | 5.3, 7.5, 7.5 | 7.4, 7.4, 7.5 | 9.6, 9.5, 9.6 |
| 4 x 32 writes, thousands a second | 73, 82, 75 | 73, 85, 75 | 77, 88, 67 |
| 4 x 32 reads by fio, thousands | 105, 113, 87 | 99, 105, 100 | 100, 109, 87 |

So the fetch is a fifth shorter, and no latency or rate has moved beyond the noise. Probably the pacer spends whatever the loop has to spare.

## A thread for the replies: not kept

[The thread](../experiments/replies-thread.patch) had the clients' streams, with their ciphers, from the moment that a turn's replies were known until its end. The loop made its commit meanwhile,
and then sent whatever the thread had not begun. It read no socket, so no date depended on it, and it worked only while the node polled.

It takes a core on each node, gains nothing in the fetch, and makes a separated node slower. Why was not traced: the loop may wait for the last send, and each socket's state then moves between two cores.
A loan that lasts into the next turn was not built. Nor was reading on another thread, which has 5% to gain, and would leave each payload in another core's cache for its checksum. Clients with TLS were not timed.

## A brief turn after each long one

I had taken the wait for a matter of work. It is also one of order. A write in a divergence needs about six turns of the two loops: its own, and one for each commit, save and confirmation.
A turn acts at its end. So each of those waited for the rest of the running turn, and then for all the new requests of the next.

Now a turn that follows one of 100 µs or more reads no request, and leaves the peer's writes and resync with the courier (`daemon/src/turn.rs`). It takes completions and confirmations, and replies before it polls the disk.
The next is always a full one. With under four writes in flight, or after any wait, nothing changes.
To the core it is a turn like any other: a client may have unread requests, and a message may pass those of a later lane. It still looks at who has gone before it polls, so [late writes](late-writes.md) are dated as before.
A client whose input ends is read even then. At first it was not, and the look at how it had ended gave its last writes the date of its last read, which could have failed them for no reason.

These runs had a split of 2 s, and all the changes above but the thread.

| Each run | No brief turns | Brief turns | **And replies first** | Brief, with no step of the resync or the sweep |
|---|---|---|---|---|
| The fetch: p50, ms | 9.8, 4.6, 4.0 | 4.6, 3.3, 3.8 | **4.5, 3.4, 3.4** | 4.4, 4.1, 3.3 |
| p99 | 669, 10.4, 7.7 | 12.8, 7.3, 7.0 | **10.5, 7.0, 6.1** | 8.6, 8.7, 7.7 |
| seconds | 4.2, 2.2, 2.5 | 2.9, 2.7, 2.2 | 3.1, 2.2, 2.0 | 2.4, 2.4, 2.4 |
| Diverged, p99 | 130, 4.2, 4.2 | 4.8, 4.1, 4.4 | 5.1, 5.4, 4.2 | 4.8, 4.6, 4.0 |
| Connected, p99 | 2.8, 3.4, 5.3 | 3.5, 2.6, 2.9 | 3.6, 3.2, 3.1 | 3.3, 3.3, 3.1 |
| 4 x 32 writes, thousands a second | 67, 73, 77 | 75, 66, 72 | 69, 82, 75 | 60, 64, 68 |

In the fetch it won each of the three rounds, though the ranges overlap. Elsewhere it shows no gain, and diverged it may cost some of the tail.
The last column needed a switch in the core, and lost a tenth when saturated.

**The first run on each fresh machine was far the worst,** and in both series that was the variant without the change. Both nodes then used two cores fewer, so they had probably stopped polling. That was not traced, and those two runs prove nothing.

## What is left

- **The fetch's p99 misses 5 ms,** and a diverged pair without any fetch has 4. That is three syncs in a row, on disks whose commits and saves run back to back.
- **Saturation did not move.** With 128 in flight the rate is set by the round trip, of which the leader's loop is about half.
- **Reads** have a third in their sockets and 40% in the store. **Writes of 1 MiB** kept the loop about 60% busy, and a quarter of that was receiving. Neither was improved, and four times the database's load was not run.
