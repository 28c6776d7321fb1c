# A full volume, years old

[The paged store](paged-store.md) had been measured only by itself, for 15 s at a time. Its targets are about real daemons on a full 4 TiB whose sweep is in its steady state.
[docs/benchmark.md](benchmark-runs.md#a-full-volume) has the result. *Quiet* below is a 32-core virtual machine that ran nothing else. *Loaded* is one with a load of 50 to 90, and a build with checks.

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

Later, on 512 GiB with a sweep that kept up, the size of a piece was switched each second, eight times each. Quiet; the medians of those seconds:

| Piece; operations at once | p50, ms | p99 | Blocks moved a second |
|---|---|---|---|
| **16; 16** | 1.44 | 2.53 | 14,800 |
| 8; 8 | 1.34 | 2.23 | 9,800 |
| 32; 32 | 1.92 | 3.28 | 20,500 |
| 16, one each 750 us | 1.37 | 2.38 | 12,600 |
| 8, one each 410 us | 1.51 | 2.51 | 15,400 |

Latency follows the blocks moved, and not how they are cut or spaced. So nothing was changed. [The patch](../experiments/sweep-pieces.patch) is kept.

## Crowds

A database's traffic on the lived-in 4 TiB had a p99 of 71 ms, where a fresh volume had 2.7. The probe showed 3,809 waits for a ration.
That traffic fills the log 2.5 times as fast as even writes do, and the cursor is tied to the log. So it had to move the *older*, scattered writes at about 30,000 a second, which that disk cannot do beside the load.

| Option | |
|---|---|
| Ration only from three quarters of the slack on | The first guess, and wrong. In the model below, no write waited while the disk could keep up, with or without it |
| A longer lap for skewed traffic | Needs room, which is what such a disk lacks. Not built |
| Log a sparse zone's survivors again | The general answer. It needs a new kind of record. Not built |
| **Visit busy segments in a short round of their own** | The cursor then follows only the zones that also have a scattered write, and a sixteenth of the others |

The model is a longer form of the store's `tests/pace.rs`: 200,000 blocks, a log of 4,000 in zones of 4, and a disk that does 8 of the sweep's reads in a tick. Its load rises from 4 even writes a tick to 30 in 380 blocks. Before, and after:

| Scattered writes among those | Operations waiting, p90, in the first laps | Later | Bytes a write, first | Later |
|---|---|---|---|---|
| None | 45; 0 | 12; 0 | 6,377; 5,318 | 5,096; 4,695 |
| 1 in 200 | 56; 8 | 45; 0 | 6,478; 5,761 | 5,179; 4,818 |
| 1 in 30 | 60; 29 | 55; 35 | 6,866; 6,475 | 5,678; 5,456 |
| 1 in 4, which overloads the disk | 40; 64 | 54; 67 | 7,562; 7,715 | 7,702; 7,742 |

The last row did 8% fewer writes at first, and 2% later. **A real zone has 256 blocks, so one scattered write in 250 takes most of the gain away.** The benchmark's database has none.

- At first crowds were visited under pressure too, which cost that last row 40% of its writes. Two finer rules for that were also worse than leaving the disk to the cursor.
- At first a crowd was a segment with many recent changes, and the table is of that version. But a file system's journal has few, and is in every zone. It now is one that many zones' writes go to.
- With real daemons, p99 fell from 71 ms to 49 and 13, on another quiet machine. **That is still a miss.** Their disk had 79 GB free, so the log had 9 GiB where it would take 40.
  A round of the crowds needs about 4.5 GiB of slack, and that log has 1, so it was presumably still under pressure.

Those runs also had one wait of 4.1 s for slots on b's tmpfs, and a split. A start reserves its free slots again, which was one call for 3 GB, and growth waited behind it. It now goes in pieces, and the next two runs had no split.

## The marks' memory

Peak MiB on a forged 4 TiB with its whole map and a full log, loaded. Each different set of 500 million blocks is a bitmap of 128 MiB.

| Both sides have written | Sets | |
|---|---|---|
| One cut | Both `Changed`, and `Missing` | 549; 580 |
| A second, with nothing fetched | And `Unsent` | 675 |
| A second, after the first was fetched (`meeting --fetched`) | And `Unknown`, which then differs from `Missing` | **814** |

The allocator had put seven bitmaps of 8 KiB into a page of 64, so a set took 146 MiB. Without the map, eight to a page gave 433 and 581 MiB for the first two rows, where an earlier commit had 480 and 633.
The fifth set lasts only until the peer has taken the marks over. `Unknown` lies within `Missing`, and that within `Changed`, so one code for all three would save a bitmap. That, and parking `Unsent`, were not built.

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

The later runs, quiet. "Before" lacks the crowds and the refill in pieces, and had the probe.
aged --mib 1024 --cases loads --loads database --lead-in 5 --seconds 8; the columns as above
74529b7         557    46,128   4.2 |         2.49  4.46   8.73         6.58       1.13    8,633
after           604    57,365   4.4 |         1.69  3.02   7.89         4.62       1.24   15,225
74529b7         476    46,233   4.0 |         3.11  5.98   6.95         9.14       1.47    8,456
after           636    67,685   2.8 |         1.94  3.29   6.50         5.29       1.52   15,283
74529b7         546    52,539   3.5 |         2.45  4.42   18.1         6.77       1.49    8,626
after           664    70,341   2.9 |         1.84  4.10   36.9         7.21       1.63   15,746

lived-in --loads even,database,saturated, 4 TiB with a lap of 8 GiB; the columns as above
                               fresh                      lived-in
before    even                 1.28  5.18  6.46  13,101   1.46  2.95  17.2  10,045
after                          1.48  6.09  7.76  15,789   2.01  3.50  9.21  10,606
                                                          1.35  2.55  3.12  10,924
before    database             1.60  2.72  3.79  11,499   13.5  71.0  103   16,441
after                          1.46  2.44  3.85  10,142   6.81  49.1  60.8  15,217
                                                          2.95  12.6  22.9  15,606
after     saturated            56,357/s                   26,604/s; 27,152/s
cold, warm and the disk's own read in us: 214 185 115 (512 GiB); 243 205 129; 254 222 118; 205 179 94

loaded, release builds; peak MiB on a, and seconds from a crash to the status
4 TiB, fetched, a copy                    300 0.95 (before); 326 1.70; 305 1.77
2 TiB, no copy; six, running              97 0.79; 96 1.01, and 197 at a start, which loads the six forged sets
16,380 GiB, one node, an empty log        136 1.12; 138 1.64; 133 3.74
such a start of 4 TiB, seven times        0.16 to 0.31 s of CPU, and 0.29 to 1.58 s in all
sequential reads over fresh, 1 GiB        0.82; twice 1.23 or more; 1.21 after a release
a trim's slots back, s                    7.6; 21.9 at worst after a burst, whose log of 1.2 GiB was still there
```

## What is open

- **A database's traffic after a lap of even writes misses its p99,** on a disk that allows a quarter of the log. It has not been measured on 4 TiB with a whole log, which needs 200 GiB free.
- **The fresh volume flatters the even writes' ratio.** In its first minute its log still grows, and it writes 3.2 to 3.9 bytes a byte, presumably with the zeros for that. Against the earlier fresh p99 of 2.86 ms, the lived-in one is 0.9 to 1.2.
- The lived-in 2.45 to 2.67 bytes a byte are from the first 44 s, in which the sweep has about nine tenths of its pace, and from a lap that rewrites the map 3.5 times too often. With a whole lap, on 512 GiB and up to the 66th second, it is 2.50.
- **A cold read takes 1.86 to 2.18 times the disk's own.** A round trip to nbdkit's null server takes 62 us, and the page, read beside the data, adds 26 to 38. With those two alone it would be 1.8 to 1.9. The node adds 8 to 42 us.
- While the sweep catches up, p50 is 2.4 ms where it was 1.6. Arrears could be spread over a longer time.
- "Any free slot" was not built, since the swept store beats format 6 with a database's traffic. That was measured on 1 and 2 GiB only.
- A forged volume's files were 1.35 to 1.46% longer than it and its versions' differences. That one which is being put in order stays under 3% rests on arithmetic: its map takes up to 0.7%, and the window 0.8%.
