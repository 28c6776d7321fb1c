# Keeping the event loop out of a full device queue

**Problem.** io_uring starts an operation on the submitting thread, which sleeps while the device's queue is full. `verify` fills it with 256 reads.
It lost the link in 4 of 828 drill rounds, and on a hung disk the node answered nothing in 6 tries of 6 ([bugs-found.md](bugs-found.md)).

| Option | |
|---|---|
| Fall back to the kernel's workers after a slow submission | What we had. The first sleep is as long as the disk stalls |
| Always use the workers | Slower for one write in flight: 453 us against 407 ([write-path.md](write-path.md)) |
| **With 32 operations under way, the workers get the next** | Chosen, and the only one built for this. It covers every source of reads and writes. The hung disk stopped the node in 0 of 6 |
| That limit for background reads alone, or a higher one | Not tried, and worth trying |

**Wrong guess: that it would cost nothing**, since the workers had been no slower when saturated. In three alternating runs
([docs/benchmark.md](../docs/benchmark.md)) the saturated rate rose 11%, but aged writes fell 17%, and the p99 after `resolve` rose from 2.9 ms to 3.8,
which misses its target. Most ranges overlap. It stays for now, because a lost link can end in a divergence.

**Not cured.** Another program can still fill the queue, and cost one such sleep.
