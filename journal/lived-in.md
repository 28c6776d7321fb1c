# A full volume, years old

[The paged store](paged-store.md) had been measured only by itself, for 15 s at a time. Its targets are about real daemons on a full 4 TiB whose sweep is in its steady state.
[docs/benchmark.md](../docs/benchmark.md#a-full-volume) has the result. *Quiet* below is a 32-core virtual machine that ran nothing else. *Loaded* is one with a load of 50 to 90, and a build with checks.

## Making such a volume

| Option | |
|---|---|
| Slots that wrap round in 4 GiB, as before | Needs a driver of its own, so no daemon opens it, and no read can be checked |
| Holes with the checksum of zeros | A daemon opens it. But the sweep then reads nothing from the disk, and each of its writes measures ext4's allocator |
| **That, with real data wherever the sweep goes** | A lap is 5 million writes and 28 GB of log. Even writes go round that many blocks, whose homes lie shuffled in a stretch that is really written |

Forging 4 TiB with three versions took 109 s on one thread, and 30 s on eight, loaded.

The second node was first put on ext4 over a loop device on tmpfs, which spends no memory on what is only reserved. That gave a p99 of 29 ms against a fresh pair's 3.1, with the sweep as it was then. Its journal is the suspect, but that was not isolated. It is now used only for memory.
tmpfs has a flaw too: whenever the log was growing, p99 was over 10 ms, with the sweep stopped as well. Presumably a `fallocate` of 32 MiB locks the file for that long. So each load now has a lead-in, and the forged log has its spare zones.

## The sweep's pace

At 15,000 even writes/s the sweep needs 15,000 reads and 15,000 writes of 4 KiB, and 60 visits of 55,000 rows. That is a third to a half of what this disk can do, and the disk serves one operation at a time. No order of them avoids that.
What can go is the cost on the event loop, and waking a thread for every two to four operations.

| Change | |
|---|---|
| Untouched runs are copied in bulk | A visit decodes about 20 rows of a page, and not 1,000 |
| A piece is 16 moves, read together and written together | Before, each run of neighbouring slots was a piece, so mostly one block |
| No piece begins while the writes are 1.3 times their average | Until the cursor is behind by a quarter of the log's slack. The log may now hold 45 s of load, for that slack |
| Homecoming goes on at once | It waited 10 s after every 4,096 blocks of a segment |
| A walk reads 15 pages of the map ahead | Not measured by itself, nor was the last |

These were switched within one run on one lived-in pair, quiet, for 4 s each or 8 for the database. **The rows are confounded:** the first leaves arrears, and the small pieces add to them, so all later rows have a sweep that is catching up.

| In this order | p50, ms | p99 | p99.9 | Bytes to the store a write | Reading |
|---|---|---|---|---|---|
| Even, the sweep stopped | 1.14 | 10.6 | 14.5 | 10,390 | The log is growing |
| Pieces of 16 | 1.60 | 6.9 | 12.7 | 9,654 | |
| Of 8 | 1.70 | 9.4 | 12.9 | 9,494 | |
| Of 4 | 3.19 | 12.5 | 14.9 | 8,832 | Slower writes, and less swept |
| Of 16, each row decoded | 2.70 | 11.0 | 14.9 | 12,091 | |
| Of 16, slices of 256 rows | 2.30 | 6.8 | 25.0 | 14,382 | No gain over 1,024 |
| Of 16 | 2.40 | 15.5 | 23.0 | 13,824 | Bulk copies: 0.3 ms, with a quarter more swept |
| Of 1, eight or more at once | 2.13 | 6.4 | 9.6 | 14,646 | **No worse** while catching up, so the larger pieces' gain is not shown |
| Database, not yielding | 2.50 | 4.3 | 6.6 | 16,341 | Commits: p99.9 of 9.3 |
| Database, yielding | 2.40 | 4.0 | 4.7 | 16,853 | 7.4 |
| Database, the sweep stopped | 1.71 | 12.5 | 16.5 | 8,944 | The log is growing |

A lap of 20 s in place of 10, on a busy 2 GiB with a database's traffic, wrote 10,217 bytes a write against 10,769, with a p99 of 3.5 ms against 3.0. It was not kept.
A log of 1/64 of the data would save 0.08 bytes a byte by arithmetic, for 15 MiB more memory, and was not built.

## Waiting for growth

A database's traffic once stalled for 0.6 s. The guess was one large `fallocate` that held the file. [A probe](../experiments/sweep-probe.patch) that names each slow call, and each reason for "later", showed two causes: [N421](bugs/N421-writes-wait-for-new-slots.md).

| A fresh pair, b on tmpfs, quiet, 20 s | Commits of b over 5 ms | The wait for slots, ms | p99 | Longest |
|---|---|---|---|---|
| Before, two runs | 261; 154 | 67; 77 | 36; 29 | 85; 112 |
| Reserving in pieces, alone | 9 | 190 | 145 | 221 |

So the guessed fix made it worse: pieces are slower, and the longest wait was for the slots themselves.

| To end that wait | |
|---|---|
| Let a visit's slots count towards its blocks' claims | A trim can end a claim meanwhile. A full disk might then take a block that it has no slot for. Not built |
| Keep as many more ready as visits can take | Built. It nearly doubles the spare slots, and so moved the point at which a disk is full in several tests |
| **The visit waits while the slots grow** | Costs no space |

## Putting a volume in order

Every depot's volume will be a converted one. So is any that was first written at random.

| Option | |
|---|---|
| Block `b` in slot `b + shift`, as the prototype did | Exact, but a half-empty volume needs scattered holes reserved beyond its file's end |
| Rewrite only the bad segments | Needs long runs of free slots, and what it frees is scattered |
| **Close up, a window at a time** | Works in the slots that there are, and with whatever room there is. Each block moves twice, and each window costs a lap of the map |

Each segment counts its *breaks*, so nothing has to tell the store that it was converted. All that is recorded is the frontier, once for each window.
Half of the store's model runs have it on, and found [N420](bugs/N420-ordering-begins-again-for-ever.md).
The simulator's seeds from 11,000,000,000,000 on scatter the volume first, and about one start in nine then finds it half ordered. Of 6,000, none was grave. Four were lesser, and the three that were shrunk need no ordering.
`twinvol-drill converted` has 0.1.0 write 320 MiB at random, and cuts the real power while that is converted and ordered, with a snapshot and without the peer.
On ext4 and XFS, each roomy and with 40 MiB free, 144 power losses in the sweep left every block right.

A pair of 1 GiB that 0.1.0 had overwritten twice read 253 MiB/s just after its conversion. It was in order about 40 s later, and read 1,150, against 993 when fresh. That is one loaded run. A volume of 4 TiB was not timed.

## The runs

```text
aged --mib 1024, quiet, in the order run; ms
         fill MiB/s  ageing/s   p99 | database p50   p99  p99.9  commits p99  reads p99  B/write
74529b7         438    41,931   4.5 |         3.01  6.62   8.03         9.97       1.72    8,495
bae5a63f        563    55,385  11.1 |         2.18  3.71   4.37         5.89       1.86   14,012
74529b7         472    45,466   4.0 |         3.22  7.23   8.68        10.54       2.06    8,479
bae5a63f        554    55,962  11.4 |         1.72  2.96   4.59         4.75       1.47   15,082
74529b7         563    49,484   3.8 |         2.65  4.89   6.27         7.48       1.44    8,600
bae5a63f        639    59,175  11.1 |         2.09  3.98   4.75         5.98       1.84   14,323

lived-in, 4 TiB; p50, p99 and p99.9 in ms, and bytes to the store a write
                               fresh                      lived-in
4d3b4561  even, b on a loop    1.69  3.13  6.67  9,476    3.22  29.4  39.3  10,509
bae5a63f  database             11.8   557   594  9,895    3.35   697   762  14,551
bae5a63f  even                 1.45  2.86  5.94  9,010    2.47  4.81  7.94  14,752
bae5a63f  saturated            54,267/s                   38,969/s
cold, warm and the disk's own read in us, in three runs: 337 277 94; 281 223 74; 309 231 127

large, loaded; peak MiB on a and b, and seconds to the status
fetched, a copy, on the way to 88b15671   355 385 1.51; 349 223 1.44
the same at 88b15671                      296 223 1.31; 283 223 1.23; 292 223 1.58
500 million a side                        571 538 1.66; 582 539 1.33
16,380 GiB, one node                      163 0.76; 159 1.11; 169 1.28
```

## What is open

- **A database's traffic stalled for over half a second** in the last run, on the fresh volume and on the lived-in one. Its machine's CPUs waited 74 s for the host's, and an earlier quiet run had a p99 of 4 ms lived-in and 17 fresh.
  Two loaded runs fell behind by 1 and 5 s, which says little.
  The suspect is tmpfs. On a calmer machine, a fresh pair there had longest waits of 217 and 101 ms, and in the second run one `fallocate` of 118 MiB of slots took 90 ms. Those of the log took over 20. On ext4 in memory the longest wait was 39 ms.
  That was not shown for the lived-in pair, which needs a quiet run with two real disks.
- **That run's sweep went flat out**, at 3.6 bytes a byte. The log may take a fifth of the free space, and on that disk that was less than a whole log. So the lap was presumably half as long as the forged writes were laid out for. `lived-in` should allow for that.
- A warm read over NBD already takes 1.8 to 3 times the disk's own. The map's page adds only 60 to 80 us.
- While the sweep catches up, p50 is 2.4 ms where it was 1.6. Arrears could be spread over a longer time.
- "Any free slot" was not built, since the swept store beats format 6 with a database's traffic. That was measured on 1 and 2 GiB only.
- That a full volume needs under 3% more than its size rests on arithmetic: 0.8% for the log, 0.35% for its slots, up to 0.7% for the map, and 0.8% while it is put in order.
