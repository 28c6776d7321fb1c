# How fast a resync can go

**Problem.** A pair should be level in a tenth of a split at 15,000 writes/s, which is 586 MiB/s, or at 0.8 of what its disks can spare, with p99 at most doubled.
`twinvol-bench resync` compares each case with fio on the same disks. [long-cut-runs.txt](long-cut-runs.txt) has the published runs.

**The roofline.** With both nodes on one virtual disk, fio copies 450 to 550 MiB/s of scattered blocks, and 350 to 450 beside the clients' writes. So the disk rules out a tenth.
With the target in memory, a fill reached 793 MiB/s of fio's 4,627. That is the two event loops: copying, TLS and checksums are a quarter of each, and the rest of the profile is flat.

## The price of speed

Fixed windows beside 15,000 writes/s, one run each. A lot is 15 blocks.

| Lots under way, in so many batches | MiB/s | Of fio's | p50, ms | p99, ms |
|---|---|---|---|---|
| 4 in 4 | 77 | 0.24 | 4.3 | 16.0 |
| 16 in 8 | 214 | 0.65 | 6.5 | 9.7 |
| 48 in 6 | 253 | 0.68 | 13.1 | 19.4 |
| 48 in 3 | 268 | 0.87 | 10.6 | 17.8 |
| 128 in 8 | 346 | 1.07 | 21.9 | 35.7 |
| 128 in 13 | 289 | 0.80 | 31.9 | 47.1 |

Connected, p99 was 5 to 6 ms. So on this disk 0.8 of the spare rate costs nearly three times that, and **both targets cannot be had together** with a window. Fetched blocks share the clients' commits on the target, and latency ranks first.

## The changes

1. **Batches grow with the window,** and the link sends 256 KiB of them in a turn, not 64. Idle: from 355 to 382 MiB/s.
2. **The tail's ceiling is halved once for a stall,** and never below one batch. It was halved in each epoch of one, and a trace showed it at a trickle for over a second.
   Loaded, with 1: from 108 to 160 MiB/s, which is inside the old range of 52 to 186. It was not timed by itself.
3. **The map is loaded ahead** of the batches. No mapped volume was timed, so its gain is unknown.
4. **A merge, or the fetch of trims, waits for the sweep** at a million runs in memory. A merge of 18 million peaked at 185 MiB. It took 43 s on a busy machine, where format 6 took about 20.

## What failed

- **1 and 3 first halved the rate** beside other pairs: 78 MiB/s idle and 54 loaded, against 186 and 105. Two causes were found by reading. A large batch overdraws the machine's budget, which the sender takes for a reason to slow down. And the look ahead ran again in each turn of a wait.
  Batches now stay small once the budget has held one back. The fixed build was timed only without neighbours.
- `full --power --cases diverged --blocks 350000 --real 350000 --rate 500` split the pair about a second into the fetch that follows the second power loss, for a slow peer. The nodes met again within 0.2 s, but the run ended before reading back.
  The guess was a window of 16 MiB on those slow disks, so batches now stay small once one has taken 100 ms. It happened again in the same way: the cause was [N430](bugs/N430-writes-starve-after-a-restart.md). With that fixed, 550,000 a side passed.
- fio's reads in order starved its writes, so a fill seemed to do twice the disk's rate. Both streams are now held to their mean.

## Deposits

Fetched blocks were written twice: they went to the log, and the sweep copied them to their slots. It lags by 15 s, so a short fill does not pay for that: 1 GiB went at 702 MiB/s, but 7.6 GiB at about 345. That is one run, timed from a trace, and the source's own sweep shared the disk.

Writing them straight to slots needs no change of format. The store would write them to free slots, and a visit would enter those in its pages, and log their leaving `Missing` together with its `Swept`. Three things make that delicate:

- Such a visit must be given up if the replica is set aside, branched or marked again meanwhile.
- It must not overwrite what the new blocks displace, since a crash brings that back.
- It rewrites a segment, so a resync of few blocks in each must stay with the log.

That was then built, as *deposits*. Their first step of growth was too large for a nearly full disk ([N431](bugs/N431-deposits-take-the-last-room.md)).

| One build, MiB/s | Through the log | Deposits |
|---|---|---|
| Beside 15,000 writes/s; three runs each, alternately | 129 (121), p99 11.5 ms | 131 (87), p99 12.1 ms |
| Filling 3.8 GiB; one run and three | 766 | 711 (669) |

**I expected them to shorten the clients' commits, and no run shows a gain.** All of these end before the sweep's second write begins. No fill of over 15 s was timed with them. They were then taken out, and [came back](fetch-past-the-log.md) once a long resync had been run.

## What limits a resync under load now

| Lots under way | MiB/s | p50, ms | p99, ms |
|---|---|---|---|
| Connected | | | 3.3 to 4.5 |
| 1 | 34 | 4.1 | 7.5 |
| As the pacer chooses, about 6 | 131 | 6.1 | 12.1 |
| 16 | 213 | 12.0 | 19.5 |
| 36 | 222 | 14.3 | 29.6 |
| 72 | 213 | 19.1 | 39.5 |
| 36, with the target on tmpfs | 376 | 7.5 | 14.3 |

- **Next to no fetch already doubles p99.** Until the switch, the leader sends a write only once it is durable, so the two disks work in turn. No pace can meet that target. Sending sooner would let a replica get ahead of its source, and replying sooner would break G6.
- **No window gets past 0.6 of fio,** and beyond 16 only the latency grows. With the target in memory the same window gives 70% more, so the queue is in the one disk that both nodes share.
- More and smaller batches were slower for the clients at the same rate. A sync of the deposits for each 2 MiB, and not 8, was a little better in one run, which is too few to act on.

So the pacer stays between the two targets, and misses both. Its p99 is 4.2 times the connected one, where 7964bc4c had 2.2 on another day. The two were not run alternately, and the difference is not explained: without deposits it is 3.0.

## The pacer's mends

1. **Writes that outlast an epoch count.** Once all took over 100 ms it saw none, and sped up.
2. **A long queue slows it down,** since a probe is too short to see one go.
3. **Such a queue also suspends the block for every four writes.** In the storm, two pairs with a full core waited over a second. A probe had presumably taken their queue for the usual.

Each has a unit test, and none was timed. A cap at twice the mean from before the cut was considered, but that is what a resync's write takes anyway.

## As published for 0.3.0

`resync` moves 586 MiB of **real** data, with both nodes on one disk.

| | MiB/s | Of what fio copies | Target | |
|---|---|---|---|---|
| Idle | 382 (372) | 0.80 (0.73) | 0.8 | barely met |
| Beside 15,000 writes/s | 160 (110) | 0.37 (0.28) | 0.8 | **missed** |
| Beside saturating clients | 182 (147) | 0.34 (0.28) | 0.2 | met |
| Filling a new disk | 646 (605) | 0.81 (0.66) | 0.8 | **missed** when long |

Under that load the pair was level in 0.37 (0.54) of the split, and p99 was 2.2 (2.7) times the connected one. The targets are 0.1 and 2.
Fetched blocks are written a second time about 15 s later, which runs this short do not show: one fill of 7.6 GiB went at about 345 MiB/s.
