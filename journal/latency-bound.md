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

## What failed

- **Cutting by a quarter for a stall, with no wait after it.** A limit that shows only as a stall of 25 ms was met again every 250 ms, so 4.7% of the writes were slow in that unit test.

## Considered

- **A minimum over a window of time as the usual,** as delay-based TCPs have. The resync's own queue never empties, so that would creep up.
- **Reading a segment's blocks in the order of their slots.** Each batch's reads are sorted and joined already, and on a lived-in volume the order of the blocks is that of the slots.
  Only a fresh volume would gain, and entries that are held across turns would hold up the sweep. It was not built.
