# The tail of a fetch

## The problem

A lived-in database's worst phase was the fetch of a divergence's replicas, with a p99 of [19.9 ms](floor.md#the-round) against a target of 5. Nobody had traced it.

[A probe](../experiments/fetch-probe.patch) noted each disk operation with its owner, each long turn, the sweep's arrears and the pacer's bound. *Idle* below is a 32-core virtual machine that ran nothing else, with
`--rest 8 cycle --traffic database --idle-blocks 0 --split 8 --phase 3`. *Busy* is one with a load of 35 to 65, a volume of 1 TiB and a log that was capped as the idle machine's is. Only its counts mean much.

## What held the writes

| Cause | Evidence | Change |
|---|---|---|
| **The sweep went to four times its depth** | Visits for deposits took the sweep's time, and did not count as the crowds' turns. Those arrears were measured against a slack of 0.8 GB, while 1.7 were free. The depth was 64, on a disk that serves requests in order, and which a write crosses about ten times | Any visit can be a crowd's turn. The crowds' arrears are measured against what is free |
| **Deposits dragged the log along** | On the busy machine a visit entered 1,400 deposits and moved 6,600 other blocks, on average. The fetch stood still for those, and the sweep could not yield to the doubled load | A segment is fetched through the log if that has more of it than is missing, unless the sweep is behind |
| **The pacer kept a stall's latency** | [U311](bugs/U311-a-stall-raises-a-resyncs-bound.md): a bound of 11.7 ms gave a resync a p99 of 27.7. Another was 40 ms | The bound falls with the median |
| **The service's notes** | Each counts its node's lone writes, so two writers answered each other without end. With the search that each answer made, that took 10 to 25% of the event loop | An answer every 20 ms at most |
| **Looking ahead in the map** | A miss looked up 512 pages and decoded them. That made 14 turns of 1 to 5 ms in a rejoin of 2.7 s, on the busy machine | Twice a batch's blocks in pages, all the time, and none decoded. Not timed |
| **A long fetch meets a checkpoint** | The fetch lasted 4 to 6 s, and each side's load doubles for 2 s in 8 | The second change halves its length |

Idle, in the order run. All had four syncs in a row. The first run of *before* timed out, since its forging took 95 s. *Crowds* has the first and the fourth change, and *both* also the second, without its exception. The others came later.

| | Resync: p99, ms | Fetch: s | p50, ms | p99 | Depth: median; most | Diverged: p50 | p99 | Depth | Rejoin: p99 |
|---|---|---|---|---|---|---|---|---|---|
| Crowds | 8.8 | 6.3 | 5.6 | **72.6** | 16; 35 | 4.4 | 13.5 | 17; 35 | 20.4 |
| Before | **27.7** | 5.0 | 6.5 | 12.2 | 19; 64 | 5.7 | 9.7 | 33; 64 | 12.5 |
| Both | 7.9 | 2.7 | 6.2 | 11.6 | 16; 16 | 5.0 | 12.4 | 24; 32 | **116** |
| Before | 7.3 | 4.0 | 7.7 | **48.2** | 48; 64 | 5.7 | 18.3 | 30; 64 | **90.8** |
| Crowds | 9.1 | 5.1 | 5.3 | 14.0 | 16; 16 | 4.0 | 7.9 | 16; 21 | 9.0 |

So the medians fell by about 1.5 ms, and **five runs do not show a gain in p99.** The figures of 48 ms and more are single stalls, which were not traced. One run had 108 ms while the pair was
connected and the sweep idle, so some are the machine's. On the busy one, b's tmpfs also took 155 ms for a step of the map's growth.

## The cursor's lap

[U310](bugs/U310-a-fetch-lengthens-the-sweeps-lap.md) rationed sales in a long resync onto a small disk. In the store's model, with a log of 6,000 blocks, four seeds each:

| | Ticks of 2,048 in which the log was short | Its least headroom | Visits |
|---|---|---|---|
| Before | 57 to 77 | 924 to 980 | 1,960 |
| The cursor runs ahead once the log is long | 0 | 1,802 to 1,826 | 1,950 |
| New segments bring their credit | 0 | 2,738 to 2,762 | 2,240 |
| Both | 0 | The same | 2,240 |

The first is kept, since it needs to know no cause. With real daemons, 800,000 blocks and 5 GiB of room on the busy machine, the log ran short again and again before, with arrears of under a half.
Afterwards it did so once, as the pair worked off a backlog at twice the rate.

## What a slower pace would buy

With all of that and three syncs in a row, on the idle machine: fresh volumes, a on the disk and b on tmpfs, `--split 6 --phase 2.5`. The bounds took turns, twice. Each cell has both runs.

| The bound | Resync: s | p99, ms | Fetch: s | p99 | Rejoin: p99 | Diverged, with no fetch |
|---|---|---|---|---|---|---|
| **3 ms, or a quarter above the usual** | 2.6; 0.8 | 7.9; 5.2 | 24.9; 1.7 | 618; 12.8 | 48; 8.3 | 32; 3.9 |
| 2 ms, or the usual | 2.8; 2.3 | 5.4; 4.4 | 4.5; 3.4 | 8.2; 7.2 | 4.8; 4.9 | 6.8; 4.2 |
| None is met: one batch, and the least share | 3.8; 3.4 | 4.5; 4.3 | 4.2; 4.5 | 7.2; 5.5 | 4.1; 5.0 | 5.8; 6.3 |

In the first run the machine's cores waited 20 s for its host, and in the others 0.2 at most. So the shipped bound has one clean run, and the table decides little.
The lower bound about meets 5 ms in a resync and a rejoin, at three times the length. **No pace meets it in the fetch.** It was not taken: on a disk that misses the bound by itself it would hold every resync near its least share, and no long split has been run with it.

That first run also shows a gap. While the writes queued for the starved event loop, the bound followed them up to 98 ms, and the window grew to 153 lots.

## Wrong guesses

- **That the service could hear every note 20 ms late.** A `service stop` straight after a move was then refused as busy, 6 times in 60. Only a diverged pair waits now, and that was 0 in 120.
- **That a crowd's end was the cause.** Any visit ended a crowd, so its writes passed for scattered and drove the cursor. That is so in the model, but a real crowd is found again within 16 zones. The cursor's visits fell by only a fifth.
- **Letting the sweep yield to a burst for as long as half the free log lasted.** A round of the crowds frees nothing until its end, so the log then ran short, and writes waited 1 s. The yield ends as early as it did, and only the depth rises later.
- **Stalls of exactly 4 ms** on the busy machine were the scheduler's tick. And a pace that never left its trickle was the budget that all pairs on a machine share.

## What stands in the way

- **A diverged pair with no fetch at all has a p99 of 4 to 7 ms,** and the least share of a fetch adds about 1.
- **The sweep has the disk nearly all the time.** A divergence logs 290 MB/s on each node. That machine's disk leaves the crowds 1.5 GB of log, so their round is 5 s, and moves 20,000 to 30,000 blocks a second. A whole log of 30 GB would allow 10 s.
- **The event loop.** On the busy machine it is 99% busy in a divergence, and writes queue for hundreds of milliseconds with the sweep idle. That is no rationing: in a run with a p99 of 779 ms, the store never made a write wait. Its profile is flat: the checksums lead, with 5%.

## Not built

- **Reading in the order of the slots.** A batch's reads are sorted and joined already. A database's changed blocks are a quarter of the log that they lie in, so by arithmetic reading all of that would save a third of the disk's time. But deposits need the blocks' order.
- **Larger pieces for a new disk.** They are 1 MiB. A fill of 2.3 GiB on the busy machine went at 0.24 of fio's rate, with the target's loop running for 43% of the time and the source's for 30%. What they waited for was not traced.
- **A fifth of the disk beside saturating clients.** The resync moved as many bytes as they did, which was 0.07 of what fio copies. The same run's target wrote 2.87 bytes for each one fetched, with its clients' two; the fill's wrote 1.02.
