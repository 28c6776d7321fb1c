# Where a lone write's time goes

**Problem.** Format 7 commits with one durable write, and was expected to halve a lone write. It took 749 µs, where format 6 took 739. That is 5.5 times the bare disk's durable write, B, against a target of 3.
It did cure the database's backlog: the pages' p99 fell from 32 ms to 4.6 connected, and from 48 to 8.7 in a resync. Those were single runs. Format 6 had sent the disk 0.77 requests for each page, and format 7 sends 0.17.

Figures are median (worst) of three runs, in µs, on idle 32-core AMD EPYC virtual machines with both nodes on one disk. B was 115 to 180. Differences under 10% mean nothing. The code is in [experiments/hops](../experiments/hops).

## The trace

| Step | µs |
|---|---|
| The leader's turn, and waking its memo's thread, all before it sends | 67 |
| To the follower | 30 |
| Its turn, and waking its memo's thread | 71 |
| Until both its threads have made their calls | 52 |
| Four writes and three flushes, of both nodes | 287 |
| The stamp's word, and telling the loop | 27 |
| The follower wakes, and confirms in two turns, which the leader takes in two | 104 |
| The reply | 29 |
| The client wakes, and sends its next write | 63 |

To wake a thread costs the waker 16 to 20 µs here, and the thread runs some 30 later. A blocking `RWF_DSYNC` write is woken once more, only to send its flush.

## The roofline

The disk serves one request at a time, at 0.4 µs a KiB. `probe.c` starts four durable writes at once:

| | µs |
|---|---|
| One write of 4 KiB, for comparison; into an unwritten extent | 144 (171); 301 (356) |
| Four sleeping threads | 371 (393) |
| They poll for the write, and then block in it | 324 (348) |
| They poll for the write's end, and block in the flush | 304 (317) |
| **The kernel sends the flush, and they poll for that** | 233 (253) |
| One thread starts all four, and polls | 237 (239) |
| The same with one flush for all files, which relies on the file system's habits | 195 (207) |

So the loop's own ring would gain nothing over polling threads, and ext4 may block whoever submits, which would undo [N65](bugs/N65-the-nbd-port-of-a-killed-daemon.md). With the client's 63 µs, two crossings of the link and four turns, the floor is about 400, or 2.8 B.

## One in flight

| `TVX` | | p50 | Cores of both | p50 at 500/s |
|---|---|---|---|---|
| | Before | 724 (743) | 2.2 | 1,124 (1,339) |
| `s1` | Send, then lay out the commit and start it, then seal it for the memo | 596 (697) | 2.2 | 917 (1,123) |
| `l1` | With a write in flight, the loop polls for 600 µs, and not 200 | 625 (637) | 2.5 | 876 (943) |
| `r1` | Durable writes go through the threads' rings | 685 (703) | 2.0 | 1,063 (1,113) |
| `l1,v2` | The *vigil*: those threads poll while the loop does | 510 (511) | 3.7 | 910 (1,180) |
| | All of those | 471 (513) | 5.0 | 867 (875) |
| | And zeros in pieces of 128 KiB, which took p99 from 1,860 to 1,408 | 469 (520) | 5.1 | 802 (840) |

All are in the product. Beside the others, the ring took 526 (648) to 481 (587), in nine runs. It is used only in a vigil: alone it gains little, and a real-time node would come to depend on the kernel's ordinary workers.
A write in a ring outlasts a killed daemon's threads, so it goes through a descriptor that holds a lock, on the memo too.

**The price is up to three cores a node,** while one client writes without a break on a machine with eight or more. A service with a local client has real-time priority, and polls only since [wake-ups](wake-ups.md).

In half of the runs one slow yield ended the polling for a while. The first 10 ms of those are now remitted, and each costs a third as much. That was not measured by itself.

## Under load

| `TVX` | | 15,000/s: p50 | p99 | Cores | 4 x 32, thousands |
|---|---|---|---|---|---|
| | Before | 1,782 (1,941) | 5,436 (6,721) | 2.27 | 53 (49) |
| `w48,p64` | **Fresh zones get zeros in pieces of 256 KiB, not 1 MiB, up to 48 blocks a commit, not 16** | 1,845 (1,928) | 3,764 (3,894) | 2.40 | 50 (49) |
| `r1` | The ring. The time that it spares goes partly to the kernel's workers | 1,877 (2,001) | 5,648 (8,346) | 2.09 | 54 (53) |
| `h64` | The leader sends writes only as their commit closes | 1,986 (2,035) | 5,233 (7,232) | 2.01 | 50 (49) |
| `m1` | Those three, and two fewer copies | 2,048 (2,150) | 3,987 (4,007) | 1.98 | 50 (46) |
| `k13` | Those three, and carrying 12 blocks | 1,904 (1,978) | 4,551 (4,615) | 2.09 | 48 (46) |
| `c1` | Those three, and all threads poll | 1,567 (1,741) | 3,564 (4,215) | 5.12 | 55 (54) |
| `o4` | The first two, and commits overlap from 4 blocks on | 2,086 (2,169) | 4,661 (5,081) | 2.55 | 49 (43) |
| | Another machine, with the first row and `s1,l1,v2` | 2,017 (2,055) | 3,788 (4,092) | 2.45 | 45 (43) |
| `n1` | Clients do not wake the loop during a commit | 1,994 (2,132) | 4,191 (4,413) | 2.33 | 47 (42) |
| `n1,h64` | | 2,059 (2,071) | 4,380 (4,399) | 2.10 | 46 (46) |
| `z1` | No sweep, to rule it out | 1,937 (2,085) | 4,142 (4,178) | 2.44 | 44 (43) |

Only the first was kept, with 24 blocks, since at 48 a saturated pair wrote more zeros than data. I had expected `h64` to cut the latency too, by keeping both commits in step. It trades a tenth of that for a tenth of the CPU.

At 15,000/s a node makes 1,400 commits of 520 µs and 1,100 saves of 450, and the disk gets 14,000 requests. A commit has eleven blocks, so most are not carried. A write then waits for the commit before its own, its own, the save before its own, and its own.
The leader's loop spends 30% of its time in `sendmsg`, at 24 µs a call, mostly to wake the client and the peer. On tmpfs p50 is still 880. Saturated, the loop takes about 11 µs for each write in a flat profile, and 7 in the kernel.

Hashing each block once, and giving a long message its buffer at once, removed 1 to 4% and 9% of a loop's samples. Neither showed in a rate.

## Not built

| | Why |
|---|---|
| Threads for the link's cipher and socket | With 1 MiB writes that is a third of the leader's loop and 45% of the follower's. By that reckoning both together would take 540 MiB/s to 850, where the target is over 1,300. For 4 KiB writes, the wake-ups would eat the gain |
| Kernel TLS | These kernels lack it |
| One round of syncs in a resync or a divergence | There are three: the leader's commit beside its memo, the follower's commit, and both memos. To join the first two lets a replica get ahead of its source. To drop the third, the follower's memo must name what its replica has had, or a crash and a dead disk report a false loss. Both change the meeting |
| Fewer saves under load | There is at most one for each commit already, of one page unless it carries. Fewer would add their wait to every write |
