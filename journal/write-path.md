# The write path: threads, batches and slots

**Problem.** The baseline took 600 us for one write and saturated at 57,000 writes/s. A probe of the disk
showed a write and a sync costing 60 us each, so most of the time was ours.

All figures: a real pair on one disk of an idle 32-core AMD EPYC virtual machine; median of three runs of 1 to
3 s. Runs of one setting differ by up to 25%, so smaller gaps rank nothing. The losers are in
[experiments/write-path](../experiments/write-path).

## io_uring against threads, and sleeping against polling

| | One in flight, p50 us | 15,000/s, p50 and p99 us | Saturated |
|---|---|---|---|
| Thread pool | 755 | 1,300; 2,220 | 52,000 |
| io_uring, on the kernel's workers | 611 | 1,180; 2,110 | 54,000 |
| io_uring, inline | 634 | 1,140; 2,010 | 58,000 |
| Workers, polling for 200 us | 453 | 890; 1,660 | 77,000 |
| **Inline, polling** | 407 | 880; 1,790 | 66,000 |
| The same, with `RWF_DSYNC` in place of a separate sync | 468 | 820; 1,640 | 69,000 |

Wake-ups were the cost, not the engine. Polling takes a core on each node while clients write (147 CPU s for a
million writes at 15,000/s), so it switches itself off when waits are long, and on fewer than four cores.
I expected `RWF_DSYNC` to win, and it did nothing; a disk with FUA might differ.

**Inline submission was a mistake as first built.** I took "does not wait" at its word, but it sleeps when the
device's queue is full, and in the storm that split pairs with no cut. It now falls back to the workers.

## How batches form and overlap

| With polling and mimalloc | 15,000/s, p50 us | Saturated |
|---|---|---|
| Turns of 256 KiB a client, two commits in flight | 810 | 76,000 |
| Turns of 64 KiB | 670 | 86,000 |
| The same, one commit in flight | 660 | 79,000 |
| The same, four in flight and two syncs | 810 | 84,000 |

I expected deeper pipelines to help. On one serial device they only add operations. Beside a resync, one commit
in flight gave 72,000 blocks/s at a p99 of 3.1 ms, and four gave 62,000 at 3.9 (one run each). **A second commit now
overlaps only when 32 of the clients' blocks are waiting.**

mimalloc with huge pages gave about 15% more resync (one run), but took an idle node from 8 MiB to 38. Huge pages
are now switched on only once a store passes 256 MiB.

## Appending against reusing slots

Overwrites of 150,000 blocks, after five seconds of ageing. The rows with slack also did not write zeros ahead.

| Free slots left to gather | Saturated | p99 at 15,000/s, us | File, MiB | Zipf: saturated |
|---|---|---|---|---|
| None: reuse at once | 34,000 | 2,210 | 599 | 46,000 |
| **A quarter**, at most 16 GiB | 47,000 | 1,700 | 759 | 61,000 |
| As much again | 79,000 | 1,410 | 1,368 | |

Doubling the disk is too dear. With the cap, uniform overwrites of a full 4 TiB gain nothing; a hot set does.

Fresh space is written with zeros ahead of use, because a sync that converts an extent takes 180 us instead of 60.
Without that, p50 at 15,000/s was 1,330 us against 880. It doubles the bytes written (9 kB a write at 15,000/s,
with 0.18 syncs), so it stops when batches are large.

## What is left

One write in flight is 1.6 times QEMU's rate, not 2. With both nodes on tmpfs it takes 203 us; the other 200 are
four writes and two flushes on one device. Putting the record beside its data would save a write on each node,
but only until slots are reused, and was not built.

The marks cost nothing measurable: separated, 101,000 (worst 93,000) writes/s, against 96,000 (94,000) with the one
line that sets them removed.

The link timeout stays at 700 ms, which is nearly all of the stall at a cut: it is the shortest of five that never
split on a link that loses packets ([link-timeout.md](link-timeout.md)). At 700 ms, two separate
machines ran 30 minutes with their link saturated (54,600 writes/s, 98 million in all) and never split, though one
write took 508 ms. The file stayed at 2.7 GiB for a working set of 1.9.
