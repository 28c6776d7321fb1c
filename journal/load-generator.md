# The benchmark's load generator

**Problem.** The latency target is a p99 of 2 ms at 15,000 writes/s, with stalls of up to a second in the same
run. fio's paced mode leaves the backlog out of its latency, and cannot tell afterwards which version each
block of a skewed load should hold on either side of a divergence. So the benchmark has its own generator,
which must not make the tail itself.

**Shape.** Each connection has a sending and a receiving thread, on the blocking client that the tests use.
They hand replies in 20 ms batches to a third thread, which alone grows the tables. I began a single-threaded
version on non-blocking sockets and dropped it unmeasured, since it needed a second NBD client.

**Sleeping or spinning.** Against `nbdkit null` on loopback TCP, two runs of 3 s each, on a 32-core VM that was
busy with other work. Latency is from the due time; "late" is how long after it the request was queued.

| Waiting for the due time | Rate | p50 us | p99 us | Late p99 us | Generator's cores |
|---|---|---|---|---|---|
| Sleep, timer slack 1 ns | 15,000 | 138, 130 | 319, 269 | 116, 98 | 0.8 |
| Wake 60 us early, then spin | 15,000 | 101, 100 | 253, 230 | 46, 41 | 1.2 |
| Sleep | 60,000 | 132, 122 | 397, 307 | 101, 90 | 2.1 |
| Wake early, then spin | 60,000 | 90, 88 | 313, 199 | 43, 31 | 3.1 |

One write at a time to the same server takes 80 us (p50). So sleeping adds about 50 us to every figure, and
spinning 20. The generator spins on machines of 16 cores or more. On smaller ones it sleeps, because the extra
core would come out of the nodes'; compare figures only within one machine.
