# One rule for a resync's pace

**Problem.** Beside 15,000 writes/s the [pacer](resync-pacing.md) chose a trickle in 34% of its epochs, and a database's p99 was still about 21 ms.

- It allowed twice the mean of one probe of 15 ms a second. That allowance wandered from 2.6 to 8.6 ms, and each probe emptied the pipe.
- A [second mechanism](ceiling.md) watched the tail, with a debt, an overdraft and a ceiling.
- It took 14% of its epochs for a queue on *loopback*, since an echo also waits for both event loops.

## The rule

A write is *late* if both disks take more than 3 ms to have it. Where they often do so without a resync, the bound is a quarter above what the slowest write exceeds in one epoch of twenty.
An epoch of 15 ms with a late write takes an eighth off the window, and any other adds a sixty-fourth. After a stall the window stays for fifty times as long, unless it is small.

There are no probes. Late writes bring the window down to one batch, and what is late even then is not the resync's doing, so that is where the usual is learnt. It is also learnt while the pair is level.

Trickles are left to a queue on the link, the machine's budget, and clients who stand in a long queue. A late echo counts only if TCP's round trip agrees, so a queue behind a TCP relay goes unseen by a pair with no clients.
The least share now counts the clients' blocks and not their writes, since a database's have 2.3 each. A batch beside clients has 60 blocks at most, where it had 256.

## Figures

Fresh volumes, with a on the disk and b on tmpfs; three runs each, alternately, on an idle machine; median (worst). *Before* is the same commit with the old pacer, with every fetch through the log,
and with a view of the map for each block. **The three changes were not timed apart.** Neither had the rule that a stall leaves one batch under way, which came later.

| | Before | After |
|---|---|---|
| A database, connected: p99, ms | 3.3 (4.0) | 3.2 (3.2) |
| In a resync | 11.3 (12.3) | 7.9 (8.0) |
| Level after a split of 6 s, s | 1.39 (1.75) | 1.47 (1.59) |
| As a killed peer returns: p99, ms | 12.0 (13.3) | 8.3 (12.2) |
| In a divergence's fetch | 21.2 (21.2) | 14.2 (14.9) |
| Its length, s | 1.5 (1.5) | **4.7 (6.1)** |
| Diverged, with no fetch: p99, ms | 11.0 (12.7) | 7.0 (9.1) |
| 600,000 blocks beside 15,000 even writes/s, MiB/s | 140 (134) | 192 (148) |
| Its p99, ms | 12.3 (13.4) | 12.0 (12.9) |
| What b wrote until level, its clients' blocks included, for each byte fetched | 2.94 (2.99) | 1.86 (2.06) |
| Filling a new disk, MiB/s | 636 (615) | 663 (604) |

**The goal of 5 ms is missed, and no pace can meet it.** A diverged pair with no fetch at all has 7 to 11 ms, since its disks work in turn, and a resync's writes take the same way. So the bound is always the learnt one here.
For the same reason the divergence's fetch pays three times its length for a third off its p99: the bound was learnt while level, and the window stays small until it is learnt again. That is a guess, from reading.

The clients wrote about 0.3 bytes for each one fetched, and each of those is written twice, with its commit's heads. So b's own share is about 1.2, by subtraction. No run lasted over 18 s.

A fill is at a fifth of what fio copies. Batches of 4 MiB with a fixed window gave 505 and 654 MiB/s against 434 and 576 in a prototype, on a busy machine. They were not built, since a sale would wait behind them.

## What failed

- **Cutting by a quarter for a stall, with no wait after it.** A limit that shows only as a stall of 25 ms was met again every 250 ms, so 4.7% of the writes were slow in that unit test.

## Considered

- **A minimum over a window of time as the usual,** as delay-based TCPs have. The resync's own queue never empties, so that would creep up.
- **Reading a segment's blocks in the order of their slots.** Each batch's reads are sorted and joined already, and on a lived-in volume the order of the blocks is that of the slots.
  Only a fresh volume would gain, and entries that are held across turns would hold up the sweep. It was not built.
