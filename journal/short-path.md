# The short path: threads, polling and long writes

**Problem.** Even without the memo's syncs, a lone write took over four times the bare disk's, and the pair slept 16 times for it. At 15,000 writes/s the pair took 2.7 cores.
A 4 KiB writer beside two of 32 MiB got 7 writes a second, and a database's checkpoints built a backlog.

Figures are from `twinvol-bench write-path` on an idle 32-core AMD EPYC virtual machine, with both nodes on its one disk and the store of format 6. Each is the median (worst) of three alternating runs of 0.25 to 1 s.
`trailing_memo` was on, to keep the memo out of them, and the link had BBR. The bare disk's durable write, B, took 105 to 196 us.

## The roofline

| | The limit | From |
|---|---|---|
| A lone write | 2.3 B | A probe in C with the same hops. Format 6 writes twice for each commit, and the two nodes share the disk |
| CPU at 15,000/s | One core is 67 us for each write | A saturated pair takes 39. At 15,000/s there are 1.2 more sleeps and 0.6 more requests to the disk for each write, and they cost 93 us |
| Large writes | About 560 MiB/s | One thread receives, encrypts and sends each byte. Sockets take 40% of it |

## The thread that is woken waits for the disk

Each operation went from the loop to the ring's submitter, to a kernel worker, and back through both. Now it goes to one of a few threads, which makes the call.
A sync needs a thread to sleep in it anyway. Several writes or reads go through that thread's own ring, and the loop hears of a commit's writes once. That thread also copies the data.

| | Before | After |
|---|---|---|
| Lone p50, through the leader, us | 655 (707) | 557 (604) |
| through the follower | 671 (771) | 567 (576) |
| separated | 372 (387) | 373 (399) |
| Sleeps of both nodes for one write | 16.1 | 9.1 |
| p99 at 15,000/s, us | 2,166 (2,285) | 1,950 (1,959) |
| 4 x 32, writes/s | 64,100 (62,800) | 61,300 (57,500) |

Tests caught two mistakes. With `IORING_SETUP_DEFER_TASKRUN`, a killed thread's transfers kept the store locked for as long as any other thread hung. And a new thread takes new pages, so beside a local client all 24 are started ahead.

Linking the sync to the writes was not built. It would spare two more sleeps a node, but format 7 commits with one `RWF_DSYNC` write anyway.

## Polling, and sleeping through a commit

| | Lone p50, us | 15,000/s: p50 | p99 | Cores | 4 x 32 | CPU s a million |
|---|---|---|---|---|---|---|
| Always polling | 557 (604) | 1,119 | 1,950 (1,959) | 2.60 | 61,300 (57,500) | 42 |
| Not polling | 727 (767) | 1,374 | 2,287 (2,342) | 1.97 | | |
| Nor reading clients while a commit is under way | | 1,826 | 2,791 (3,038) | 1.56 | 55,200 (50,400) | 39 |
| The same on the follower too | | 2,003 | 3,172 (3,206) | 1.53 | | |

**It polls only with fewer than four writes in flight.** A `busy_poll` that is set polls under any load. A yield of over 0.5 ms has met a busy process, and stops the polling for 300 times as long, up to 2 s.

I expected the third row to cost no latency, since a new write waits for that commit anyway. It costs a third, probably because the peer starts later and replies wait too. It misses one core all the same, so it is only in [experiments](../experiments/short-path).

## Long writes

A long write goes in pieces of 256 KiB, by the rules of a long trim, for 10 s after any short write. Beside two writers of 32 MiB, a 4 KiB writer then gets 403 (381) writes a second, and they get 226 MiB/s.
Cutting it in the daemon would have been simpler, but a `resolve` could then fall between the pieces of an acknowledged write.

With pieces of one block, 1,260 simulated schedules showed nothing grave. In one, a piece that was made again failed with EIO, since neither disk could read the newer block. The guarantees allow that, and the oracle does not know it.
The simulator's own writes are too short to be cut.

A large payload is read straight into its buffer, 256 KiB a turn. With the threads above, that took 1 MiB writes from 508 (447) to 568 (566) MiB/s; the two were not measured apart. Writing 256 KiB at a time to the link gave 585 (519), and was not kept.

Each block is still hashed twice. The second hash is 2 to 3% of the loop.

## The database's backlog

The old traffic spread its pages over 4 TiB, so few writes replaced one. It now keeps to 2 GiB, with longer checkpoints. On a busy machine, 0.1.0 then had a p99 of 149 ms connected, 2.9 s in the resync and 1.9 s afterwards.
On an idle one it had 65, 224 and 6 ms, so the reported 750 to 1,400 ms is still not reproduced there.

Freed slots then lie scattered, so nearly every page is a request to the disk. I took that for the whole cause. At twice the load, with one store in memory, it is not (one run each):

| | Disk writes for each page | p99, ms |
|---|---|---|
| Before | 0.76 | 445 |
| With the changes above | 0.75 | 418 |
| And slots that gather into long runs | 0.14 | 470 |

Those checkpoints bring 57,000 writes and 430 MB a second. Each of the two alone is near what one event loop can do. The cure is probably a thread for the link's cipher and socket, which was not built.

## What is left

With the default memo, [most targets are missed](benchmark-runs.md#writes). A lone write sends the shared disk seven writes and nearly four flushes, where B has one of each, so format 7 should help most.
Rates are bound by the one loop. nbdkit syncs only at a flush, whereas pgbench's every write is synced here. An idle node sends and hears ten heartbeats a second, and its threads were not merged.
