# The only writer's impatience

## The problem

At 74529b7 a silent cut held every write for 0.7 s, a killed peer for 0.6 s, and a lossy or narrow link for 2 to 6 s ([H3](bugs/H03-a-slow-peer-holds-sales.md)). Through the storm, p99 was 525 ms.
The wait buys two things: a peer that never reads old data as current, and no divergence from a blip. A node whose peer writes nothing needs only the first, and a short lease gives that. So no node grants a longer lease than is left of its patience, and the role can be a mere guess.

## One tier or two

A first trial, against 74529b7, at 5,000 writes/s on an overloaded machine. The longest wait in ms, as median (worst) of three:

| Fault | 74529b7 | One tier | Two tiers |
|---|---|---|---|
| Silent cut | 717 (724) | 52 (64) | 36 (37) |
| Killed peer | 600 (692) | 37 (41) | 34 (36) |
| Stopped peer | 711 (713) | 40 (46) | 33 to 317 |
| 40 quick flaps | 1,422 (1,666) | 61 (71) | 45 to 318 |
| 5% loss | 2,002 (3,816) | 43 (52) | 36 (365) |
| 100 kB/s | 3,628 (3,664) | 45 (48) | 67 (7,675) |

| False splits in 15 s, by patience in ms | 15 | 30 | 50 | 100 | 30 and 250 |
|---|---|---|---|---|---|
| Steady 15,000/s | 9 | 2 | 0 | 0 | 0 |
| Four busy loops on each of the peer's cores | 20 | 12 | 16 | 5 | 0 |

For its first 50 ms a stopped peer looks like a busy one, so no single limit does. Two tiers were chosen, with TCP's acknowledgements to tell them apart.

## What that trial had wrong

Its long waits with two tiers have three causes in its code. They were found by reading it, and it was not run again.

- It took a window of under two segments for a peer that does not read, which a new connection's can be. A window now counts only if it is what holds the bytes back.
- One delivery bought the whole second tier, so each new link or repaired loss did. Now a delivery clears the link's debt only while the link is neither lossy, full nor just broken.
- A client with a bounded queue hides its backlog, so no write was seen to wait long. Each tier now has a second debt, for all writes together.

Its stopped peer was sometimes left after 33 ms, which is a false split in waiting. Without the short timers, a kernel whose process does not read put its acknowledgements off for 30 to 45 ms; with them, for 5 to 10.

| Against that | Result |
|---|---|
| Pings of one or two full segments | 31 to 45 ms |
| `TCP_QUICKACK` on the receiver | 35 to 37 ms |
| A patience of 50 ms | Misses the target |
| **A bare connection to the peer's port, after 9 ms of silence** | Chosen. A kernel answers that by itself |

A stopped peer was still left after 50 ms, but only on a quiet machine. A first guess, that its last bytes of window came in dribbles, changed nothing. A trace showed a congestion window of 16 packets, which is ample at 20 µs, acknowledged only by the timer: 23, 46 and 93 kB in 31 ms, just like a narrow link.
So an acknowledgement of all that was in flight, with a window that has shrunk, now counts as a delivery.

## The result

[The benchmark](benchmark-runs.md#stalls) has each wait of a53b3c80 beside its price. A cut went from 737 ms to 38, with no more writes on one disk. Flaps went from 1,058 ms to 41, and 100 kB/s from 5 s to 42, and those now put 54,000 and 76,000 of 76,000 writes on one disk, where they mostly put none.

At 3f9ed259, with that fix, a stopped peer cost 297 (346) ms, a cut 40 (51), 5% loss 67 (79) and 100 Mbit/s 80 (101). A cut of one of two paths cost 18 (22) and no split, and a crowded peer caused none in three runs of 14 s.

Before that last fix, four sound pairs had no split in 8 to 12 s each on a quiet machine. At a load of 100 on 32 cores, three had none in 240 s each: steady, and saturated with 4 KiB and with 1 MiB. With four busy loops on each of the peer's cores on top of that load, the pair no longer carried 15,000 writes/s, and split 17 times.

## The other choices

| Question | Options | Chosen, and why |
|---|---|---|
| The fair rate | 4 MiB/s excused 1.3 s at 5% loss and 4.9 s on 100 Mbit/s. A setting is one that 300 depots must know of. The link's best rate would make a gigabit unfair after ten | Seven eighths of the load, but no more than has been mirrored, or than 64 MiB/s. A link that loses under an eighth of its speed is not told from a saturated one |
| The old rule | The trial deleted it, so two writers left bad links later or never | It stays, and the new one only leaves sooner. That is more code, and leaves H3 open for two writers |
| Rests | One try in 5 s took 40 s to get level. None costs 30 ms in every 60 | One in 1.4 s, with the link up. Mirroring earns tries back |
| A peer that stalls at each start | Doubling its limit after a quick meeting failed in the simulator: the stall delays the next meeting too | It cannot be told from a limping disk, so it gets a long try ever more seldom |
| Reports between short leases | Renewing every 10 ms wakes 300 idle pairs. Waiting for a lease that is still valid never ends behind a deep queue | A report is as of a moment after it was asked for, like a read |
| The writer's own hung disk | Leaving as soon as the peer had the write split a pair whose disks came back a moment apart | The peer's disk and the memo must have worked for half the limit |

An operator's `service start` failed if its first sale met a hiccup, in one of 300 schedules. A start that has begun now outlasts the link.

An independent check found old reads in a hiccup, in 20 of 100 tries. A follower became impatient at its switch, while its source, which had not heard of that, still read without a lease. So a follower now waits until it has granted one: `a_writer_that_has_only_just_switched_waits`.
