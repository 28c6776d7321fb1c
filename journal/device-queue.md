# Keeping the event loop out of a full device queue

**Problem.** io_uring starts an operation on the submitting thread, which sleeps while the device's queue is full. `verify` fills it with 256 reads.
It lost the link in 4 of 828 drill rounds, and on a hung disk the node answered nothing in 6 tries of 6 ([bugs-found.md](bugs-found.md)).

| Option | |
|---|---|
| Fall back to the kernel's workers after a slow submission | What we had. The first sleep is as long as the disk stalls |
| Always use the workers | Slower for one write in flight: 453 us against 407 ([write-path.md](write-path.md)) |
| **With 32 operations under way, the workers get the next** | Chosen. It covers every source of reads and writes. The hung disk stopped the node in 0 of 6 |
| The same from 128 | No faster, and too many for a SATA disk's queue or a loop device's |
| With 32 under way, the next waits in our own queue | Needs no workers, but reads of an aged store are 27 to 32% slower |

**Not cured.** Another program can still fill the queue, and cost one such sleep.

## What it costs: nothing that we can measure

The first comparison, three alternating runs of 691386b and 58ba66c, said otherwise: aged writes fell from 65,200/s to 54,000, aged sequential reads
from 672 MiB/s to 568, and the p99 after `resolve` rose from 2.9 ms to 3.8, a miss. The saturated rate rose 11%, and the machine's CPU 13%.
I believed it, and put it in the README.

Then the [options](../experiments/device-queue) ran from one binary, in shuffled order, six times each: a real pair on one disk of an
otherwise idle 32-core AMD EPYC virtual machine. In two of the six rounds the host held the CPUs, for 9 and 19 s. Median (worst):

| | No limit | **Workers from 32** | Workers from 128 | Wait from 32 |
|---|---|---|---|---|
| Aged: 4 KiB writes/s | 61,700 (41,300) | 62,900 (46,100) | 62,100 (39,100) | 60,200 (33,600) |
| 4 KiB reads/s | 120,000 (94,600) | 141,000 (105,000) | 117,000 (94,600) | 103,000 (63,900) |
| Sequential reads, MiB/s | 593 (390) | 599 (417) | 545 (351) | 410 (299) |
| Sequential writes, MiB/s | 305 (205) | 311 (220) | 284 (212) | 236 (178) |
| p99 at 15,000/s: connected, ms | 1.7 (2.0) | 1.7 (2.2) | 1.7 (1.7) | 1.5 (1.6) |
| resyncing | 3.4 (3.8) | 3.6 (4.2) | 3.2 (3.6) | 2.9 (3.4) |
| after `resolve` | 2.9 (4.6) | 3.4 (5.9) | 3.3 (5.0) | 3.1 (3.7) |
| Time to level / split | 0.20 (0.31) | 0.22 (0.34) | 0.23 (0.30) | 0.24 (0.29) |

The aged losses were gone. But waiting seemed to shorten the tail, which ranks first, so a second series ran the cycle alone, with the chosen setting twice as a control:

| | Workers from 32 | The same again | Wait from 32 | Wait from 8 |
|---|---|---|---|---|
| p99 connected, ms | 1.5 (1.8) | 1.6 (1.8) | 1.6 (2.1) | 1.5 (2.7) |
| resyncing | 3.0 (3.4) | 2.6 (3.3) | 3.3 (3.6) | 3.4 (12) |
| after `resolve` | 3.5 (3.9) | 3.2 (3.6) | 3.3 (12) | 3.3 (4.7) |
| Time to level / split | 0.19 (0.23) | 0.19 (0.22) | 0.20 (0.30) | 0.24 (0.33) |

A counter showed that none of each node's first 40,000 operations, while connected, had even eight others beside it. So no limit here can have changed
the connected p99, though the first series showed 15%. Nearly all that passed 32 seem to be the benchmark's reading back at the end.

## Wrong guesses

- **That three runs each could show a difference of 15 to 30%.** One setting differs from itself by 16% in the median of six.
  Comparisons elsewhere in this journal deserve the same doubt. Run a setting twice, as a control.
- **That a shallower queue shortens the tail.** The second series gave the opposite order.

The saturated rate and the CPU were not measured again in these series.
