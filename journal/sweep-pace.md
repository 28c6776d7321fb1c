# The sweep's pace, and a lived-in database's tail

## The problem

On a disk of 2.5 ms an operation, sales were rationed for seconds ([U10](bugs/U10-a-long-resync-rations-the-sales.md)). And a database on a lived-in volume had a p99 of 11 to 21 ms, which nobody had explained.

## A distant disk

The sweep kept 16 operations going until it was late, and 128 at most. At 2.5 ms for a read and as much for a write, 16 move 3,200 blocks a second.

| Option | |
|---|---|
| Up to 256 from the first arrears on | A prototype took the longest wait from 4,974 ms to 64, in one run. But a disk that serves one operation at a time would then have 256 ahead of each commit |
| Go by the reads' mean latency | A queue adds to that, so more depth would call for more depth. Not built |
| **Go by the quickest read of the last seconds** | The sweep adds four times the writes of that time. At the peak that is about 160 at 2.5 ms, and by arithmetic 6 at 0.1 ms |

In the store's model of that disk, at 16,000 writes/s, the log ran short after 690 turns before. Now the sweep is never in arrears, and no write waits after the first second.
It was not run on real daemons. A distant disk with a cache has a quick read now and then, and gets its depth only from the arrears, as before.
On a saturated disk the quickest read proved to have a queue too: see [no-backlog](no-backlog.md).

## The tail

`lived-in --alone --loads database --lead-in 18 --seconds 14` ran six times on an idle 32-core virtual machine, with [counters](../experiments/disk-counters.patch) for each kind of operation.

| In the order run | p50, ms | p99 | The longest commit of those 14 s, ms | The log's least headroom, MiB |
|---|---|---|---|---|
| The crowds' round as it was | 3.0 | 30.6 | 33 | 1,967 |
| Shorter in a cramped log | 3.1 | 9.4 | 50 | 2,478 |
| That, with half the depth and piece | 2.9 | 10.8 | 22 | 2,150 |
| As it was | 2.8 | 4.9 | 10 | 1,946 |
| Shorter | 2.6 | 4.2 | 4 | 2,419 |
| With half the depth | 2.6 | 19.2 | 56 | 2,431 |

- **The tail is the virtual disk's.** In each bad stretch, reads, commits, syncs and the memo all stalled together, for 10 to 370 ms. That happened while the sweep was idle too, and most in the first runs on that machine. Nothing in the guest can see why.
- **The sweep costs little.** Without it a commit took about 650 µs and a save of the memo 570. At 10,000 to 23,000 moves a second, each took about 100 more. As a rule its slices held the event loop for under 0.8 ms, and a dump's for under 1.2.
- **A write waits for two of each,** its own and the one before. So p50 is 2.6 ms, and only a shorter commit or save lowers it.
- Earlier figures of a lived-in volume were also taken beside the conversion to format 8, since a forged store lacked its twins.

**A wrong guess:** that the log ran short after 20 s, and that the cursor then raced at a depth of 128. No run had any pressure.
The rule that came of it was kept, since its model does run short without it. The crowds' lag and round now shrink to the log's leeway. In the runs above that left about 450 MiB more headroom, and made no difference to latency that they can show.

## Not built then: a log that is written ahead and kept

A lived-in log is written and kept already, since its least length is 1/128 of the data. A fresh volume's is not, and the peak needs 3 GB of it.
To write that ahead breaks the 32 MiB of a new node. To keep it after a burst breaks the promise that space comes back. It now [goes by the data](commit-and-save.md#the-stock).
