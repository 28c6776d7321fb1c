# The benchmark's earlier runs

[The benchmark's page](../docs/benchmark.md) has the method and today's figures. These are the last runs of its other parts, each with the commit or
release that it measured, and with the details of method that only they need. Runs of the first design, whose last commit was 3511fa8, come last.

## 0.4.0 at 87c8f946

    twinvol-bench --rest 15 cycle --traffic database --idle-blocks 0
    twinvol-bench --fresh write-path --cases one,even,sustained --turns 2 --sustained-seconds 10

Each figure is the median (and the worst) of three runs of 87c8f946, on a 32-core AMD EPYC virtual machine that ran nothing else. Nothing was tuned, and every block read back right.
The cycle is lived-in, with a on the disk, b on tmpfs and the default split of 12 s. In `write-path` both nodes and both memos share the disk, and the floor has two syncs.

| | twinvol | Floor | Target |
|---|---|---|---|
| A database's pages, p99, ms: connected | 2.8 (3.3) | | 3 |
| separated | 3.7 (7.5) | | 3 |
| in the resync | 6.9 (23.5) | | 5 |
| fetching the replicas, the worst phase | 19.9 (27.4) | | 5 |
| diverged | 8.1 (8.8) | | 5 |
| with a copy held | 5.1 (17.7) | | 5 |
| as a killed peer rejoins | 9.4 (14.8) | | 5 |
| at a cut | 705 (729) | | |
| Time to level after the split, s | 2.4 (2.7) | | 1.2 |
| One write in flight through the leader, p50, µs | 1,031 (1,280) | 557 (621) | 1.2 floors |
| through the follower | 1,128 (1,128) | 538 (585) | 1.2 floors |
| separated | 569 (587) | 387 (492) | 1.2 floors |
| 15,000 even writes/s, p99, ms | 5.1 (7.4) | 1.7 (2.0) | 1.4 floors |
| Saturated for 10 s, writes/s | 44,500 (42,500) | 99,300 (92,800) | |
| with b in memory | 67,300 (65,500) | 123,200 (113,200) | 0.7 floors |

Only the first target is met, and not in the worst run. Most phases last about four seconds, and the saturation ends before the sweep begins, so longer runs may be worse.
[The journal](floor.md) has the runs before this release's speed work.

## The write path

    make bench PART=write-path                                # about five minutes; each target met or missed
    make bench PART=write-path FLAGS='--cases one,even'

| Table | Method |
|---|---|
| database | `cycle --short --traffic database --split 16`, in microseconds: the pages, and then the commits. Then twice and four times that load, with b's store in `--memory` |
| in turns | One write in flight, and even traffic at 15,000/s, on a lived-in volume. Each takes five turns with the floor. A ratio is taken within a turn, and each figure is the median of the turns |
| saturated | The same on an empty volume, with 4 x 32 writes of 4 KiB in flight, and with 8 of 1 MiB. "Sustained" is one turn of a minute over 4 GiB of scattered blocks, so the sweep is in it. fio has a job for each copy on the disk; SPDK's mirror has done 0.8 to 1.3 of that |
| each write | Both nodes' CPU and sleeps, and what the disk under `--dir` was sent by anyone, for each write of those loads |
| crowded | One 4 KiB write in flight, beside two clients that write 32 MiB at a time |
| pgbench | PostgreSQL's defaults at scale 32, on ext4 through nbdfuse and a loop device, in turns with the same over one file that nbdkit serves |
| idle | A connected node without clients |
| memo's disk | Each node's directory, but for `data`, is ext4 with a journal on a loop device. The figure is the kernel's count of bytes written to it in 8 s of even traffic, scaled to a day |
| slow memo | One write in flight, and even traffic. Each memo is on ext4 on a disk in memory, whose flush takes 2 ms and then 8 |

The *floor* (`testing/floor`) is the least that a durable mirror can do on the same disks: a polling thread for each node, a hash, a cipher and one durable append.
One more durable write of 4 KiB follows each of its commits, unless it is compared with a level pair that has `trailing_memo`. `scripts/bench-digest` prints the main figures of several reports.
A loop device is slower than the disk below it, and a slower disk gets fewer saves, so a fast boot disk would take more bytes. That table's p50 shows how much slower it was.

### The memo's disk

Median (worst) of three runs of `write-path --cases memo,slow-memo --seconds 4`, on a 32-core AMD EPYC virtual machine that ran nothing else.

| | By default | 0.3.0's `trailing_memo`, under which no write waited | 0.1.0 |
|---|---|---|---|
| Flush of 2 ms: one in flight, p50, ms | 3.2 (3.2) | 0.37 (0.45) | 6.3 (6.4) |
| at 15,000/s, p99, ms | 8.0 (8.2) | 2.9 (3.0) | 12.8 (13.1) |
| Flush of 8 ms: one in flight, p50, ms | 9.6 (10.0) | 0.37 (0.40) | 18.8 (18.8) |
| at 15,000/s, p99, ms | 19.4 (20.3) | 5.8 (7.1) | 36.1 (36.2) |
| GB a day to the busier node's, at 1,000/s | 661 (664) | 5.7 (5.7) | 553 (579) |
| with `carry_per_day` spent | 321 (321) | | |
| at 15,000/s | 2,318 (2,383) | 4.2 (4.3) | 750 (790) |
| with it spent | 624 (638) | | |

The higher rates last only until that budget is spent, so a whole day takes at most 300 GB more than the lower ones. It was set to zero for those.

### Writes

Medians (and the worst) of three runs of `twinvol-bench --fresh write-path`, alternately with 0.1.0, on a quiet 32-core AMD EPYC virtual machine. Both nodes and memos share its one disk, and B was 105 to 175 µs.
`one` and `even` had `--turns 3`, and all else `--turns 1 --seconds 8`. [The journal](lone-write.md) has what was tried.

| | ec30b341 | 0.1.0 | Target | |
|---|---|---|---|---|
| One in flight through the leader, p50, µs | 530 (532) | 1,380 (1,647) | | |
| over B | 3.5 (3.7) | 12.1 (12.6) | 3 | **missed** |
| through the follower | 3.7 (3.7) | 11.0 (13.6) | 3.5 | **missed** |
| separated | 2.8 (3.0) | 7.9 (8.6) | 2.5 | **missed** |
| Those three with `carry_per_day` spent | 4.3 (4.9); 4.8 (5.4); 3.2 (3.8) | | | |
| Its flushes, of both nodes | 2.7 (3.1) | 6.1 (6.1) | 4 | met |
| Its cores, of both nodes | 5.3 (5.5) | 1.7 (1.8) | | |
| 15,000/s, p50; p99, ms | 1.9 (2.0); 3.8 (3.9) | 3.4 (3.5); 4.9 (4.9) | | |
| with that budget spent | 2.3 (2.3); 3.8 (4.0) | | | |
| p99 over B99 | 14 (14) | 20 (23) | 5 | **missed** |
| cores | 2.5 (2.6) | 3.1 (3.2) | 1 | **missed** |
| 4 x 32, writes/s | 48,000 (45,000) | 33,900 (32,400) | | |
| with b in memory | 52,100 (50,200) | 46,700 (41,800) | | |
| that over fio's | 0.95 (0.76) | 0.75 (0.69) | 2.6 | **missed** |
| its CPU s a million | 54 (56) | 63 (71) | 25 | **missed** |
| 1 MiB writes, over fio's | 0.73 (0.65) | 0.84 (0.61) | | |
| with b in memory | 0.22 (0.18) | 0.22 (0.18) | 0.63 | **missed** |
| 4 KiB beside 2 x 32 MiB, writes/s | 488 (438) | 32 (32) | 200 | met |
| those two, MiB/s | 214 (193) | 379 (325) | | |

The rest is from a machine whose host was busy at first. Its CPUs waited 13, 3 and 0.1 s in this release's runs, and 62, 2 and 1 s in those of 0.1.0.

| | ec30b341 | Its quiet run | 0.1.0 | Target | |
|---|---|---|---|---|---|
| Database's pages, p99, ms: connected | 8.6 (27) | 8.6 | 58 (187) | 10 | met by the median |
| separated | 6.3 (10.3) | 3.2 | 31 (33) | 10 | met by the median |
| resync | 33 (317) | 8.5 | 274 (761) | 10 | **missed** |
| level | 5.4 (20) | 4.1 | 10 (197) | 10 | met by the median |
| Its commits, connected; resync | 12 (25); 27 (55) | 12; 13 | 81 (251); 192 (276) | 10 | **missed** |
| Pages at twice the load, with b in memory | 346 (423) | 170 | 1,150 (1,207) | 100 | **missed** |
| Idle node: % of a core; threads | 0.43 (0.49); 14 (15) | | | 0.1; 6 | **missed** |

pgbench did 0.69 (0.63) of nbdkit's rate with 1 client, and the same with 16, so it **misses** 0.9. Those three runs, on a quiet machine, did not alternate with 0.1.0, which has done 0.43 and 0.47.

| Miss | The limit |
|---|---|
| One in flight | Four writes on one disk, two crossings of the link and the client's wake-up come to about 2.8 B. These figures need the polling, which a service with a local client does not do |
| p99 at 15,000/s | Most commits are too large to be carried, so a write waits for two syncs. The bare disk's own p99 at that rate, for one copy, is about 6 B99 |
| Cores | Each wake-up costs the waker 16 to 20 µs on these machines, and a node has thousands a second |
| Saturated, and 1 MiB | One event loop, which takes 18 µs for a small write and 1.8 ms for a large one |
| The database | A write in a resync waits for three syncs in turn. The backlog at twice the load is not explained: single runs have had 31 ms on this store, and 50 on 0.1.0 |
| pgbench | nbdkit syncs only at a flush, and here each write is durable |

## The switches

The target is that at 18 million changed blocks a side, a switch, `resolve` or a merge holds writes for at most 20 ms, and that with whole replicas
`resolve` moves no data. `switch` gives each of the three a fresh pair of real daemons. Each node has a client at 7,500 writes/s, which stays
connected throughout and never writes a block twice. The link returns, the nodes meet and fetch what the clients wrote apart, and then the resync is
resumed or `resolve` is run. The load goes on for 20 s more, while the nodes fold their maps. For the plain switch, b's client starts only after the meeting.

That much real data would take 72 GB for each of four versions, so the split is **synthetic**. The pair goes through a split of 1,000 real writes until it has its
replicas, and is stopped. Both stores are then given the 18 million blocks of each side as map entries and marks, in the volume on one node and in the replica on the other, over
older entries for the same blocks. The sides overlap by 1%. So a diverged node holds 72 million slots, and the run checks that `status` counts them. The slots are holes, except that one block in 4,096
has data of its own in each version, so that reading back can tell which version a node serves. What this leaves out is the fetch of the 18 million, and so the
scattering of free slots that it would leave; afterwards, writes go to freed holes, which ext4 must first allocate. `--real` writes and fetches the whole split instead,
a diverged pair's before the load begins and the plain switch's beside it:

    make bench PART=switch FLAGS='--real --blocks 500000 --after 5'    # 12 GB

| Figure | |
|---|---|
| at the switch | The longest latency of any write that was waiting at any moment from 100 ms before the first node logged its switch until 100 ms after both said `connected`. This is what the target judges |
| apart; meeting; preparing; after | The longest latency of the writes that were due before the link returned; from then until the nodes had met; from then until the switch, which for a merge includes building the union; and afterwards. "Apart" shows the machine's own noise |
| moved | What the nodes count as sent of volumes and copies, from the command until level. The plain switch first fetches what a's client wrote apart |
| link less writes | The kernel's count of bytes on the link in that time, less the clients' 4 KiB each. It checks the former from outside, and is mostly headers |

Afterwards the volume and the copy are read on both nodes. Each of the loser's writes must be in exactly one of the two: in the copy if it was
answered before `resolve` was run, and in the volume if it was sent after the pair was level.

### The switches, at 92a7317

`twinvol-bench switch --after 10`, three times, on the same kind of machine, with a synthetic split of 18 million blocks a side. Each figure is the longest wait of any write, in ms: median (worst).

| | Apart | Meeting | Preparing | **At the switch** | After | Peak memory, MiB |
|---|---|---|---|---|---|---|
| A resync's switch | 3.8 (10) | 27 (45) | 6.0 (25) | **8.3 (12.6)** | 54 (55) | 586 (592) |
| `resolve` | 29 (34) | 49 (49) | 75 (98) | **7.9 (17.0)** | 9.6 (12) | 1,148 (1,150) |
| A merge | 5.0 (5.7) | 31 (37) | 28 (38) | **14.6 (15.1)** | 18 (20) | 1,489 (1,502) |

The target of 20 ms at the switch is met, and neither `resolve` nor a merge moved any data. Building the merge took 9 to 10 s. Writes waited longer than that target in the phases around the switch.

## The long cut

    make bench PART=meeting FLAGS='--dir /dev/shm'
    make bench PART=resync FLAGS='--phase 1 --blocks 150000'

Median (worst) of [three runs](long-cut-runs.txt), on a 32-core AMD EPYC virtual machine.

In `meeting` the marks are **forged**, and the stores hold no other data, so a full volume's memory comes on top. Each node has 2,000 reads and 2,000 writes a second, and a divergence includes `diff`.

| Changed blocks | Longest read or write, ms | Link to first fetch, s | Peak memory, MiB |
|---|---|---|---|
| Target | 100 | 1 | 400; at 500 million, 700 |
| 18 million on one side | 12 (14) | 0.48 (0.55) | 78 (79) |
| on both | 17 (19) | **1.08** (1.54) | 240 (240) |
| and as many in a second cut | 44 (45) | **2.42** (2.45) | 405 (410) |
| 500 million on one side | 23 (32) | 0.93 (1.04) | 183 (184) |
| on both | 18 (19) | **1.35** (1.39) | 480 (481) |
| and as many in a second cut | 24 (31) | **1.63** (1.68) | 633 (638) |

After a flap, fetching began within 0.09 s. No request waited over 30 ms for a flap, a switch or `resolve`. A merge has not been timed at 500 million.

    twinvol-bench --fresh --dir-b /dev/shm resync --cases loaded,fill --blocks 600000 --phase 1
    twinvol-bench --fresh --dir-b /dev/shm cycle --traffic database --idle-blocks 0 --phase 1.5 --split 6

These move **real** data, with a on the disk and b on tmpfs. Each figure is the median (and the worst) of three runs on a 32-core AMD EPYC virtual machine.

| | | Target | |
|---|---|---|---|
| 2.3 GiB beside 15,000 writes/s, MiB/s | 192 (148) | 0.8 of fio's 547 | **missed** |
| Its p99, ms | 12.0 (12.9) | 5 | **missed** |
| Filling a new disk, MiB/s | 663 (604) | 0.8 of fio's 3,367 | **missed** |
| Bytes that it wrote for each | 1.02 | 1.3 | met |
| A database's p99 in a resync, ms | 7.9 (8.0) | 5 | **missed** |
| As a killed node returns | 8.3 (12.2) | 5 | **missed** |
| In a divergence's fetch | 14.2 (14.9) | 5 | **missed** |
| Its longest write in those three, ms | 21 (31) | 100 | met |
| Level, as a share of the split | 0.25 (0.27) | 0.1 | **missed** |

[The journal](latency-bound.md) says what limits them.

The longest **real** splits of `full --cases diverged` were small, and on a busy machine. Both nodes went down halfway through the split, and again in the fetch. Every block read back right at 180,000 a side with SIGKILL, and at 100,000 with power losses.
At 350,000 with power losses, both runs ended early: about a second into the resumed fetch, a node left its slow peer for a moment.

## A full volume

    make bench PART=lived-in
    make bench PART=aged
    make bench PART=large FLAGS='--in-memory a,b --split fetched --copies 1'

All are from a 32-core AMD EPYC virtual machine, as median (worst). [The journal](lived-in.md#the-runs) has each run.

**Against 0.1.0**, at bae5a63f: `aged --mib 1024 --cases loads --loads database --lead-in 5 --seconds 8`, alternately, three times each, on an idle machine with b on tmpfs.

| | Now | 0.1.0 |
|---|---|---|
| A database's pages, p99, ms | 3.7 (4.0) | 6.6 (7.2) |
| p99.9 | 4.6 (4.7) | 8.0 (8.7) |
| Its commits, p99 | 5.9 (6.0) | 10.0 (10.5) |
| Its reads, p50; p99 | 0.80 (0.89); 1.8 (1.9) | 0.58 (0.65); 1.7 (2.1) |
| Bytes to the store for each of its writes | 14,300 (15,100) | 8,500 (8,600) |
| Even writes/s while ageing, 4 x 32 | 56,000 (55,400) | 45,500 (41,900) |
| their p99, ms | 11.1 (11.4) | 4.0 (4.5) |
| Filling it in writes of 1 MiB, MiB/s | 563 (554) | 472 (438) |

The last three rows are bursts of up to ten seconds, which the log mostly absorbs.

**Against a fresh 4 TiB**: `lived-in --lap-share 0.36 --lead-in 18`, **once**, on a machine whose CPUs waited 74 s for real ones during the run.

| | Lived-in | Fresh | Target | |
|---|---|---|---|---|
| 15,000 even writes/s, p50, ms | 2.5 | 1.4 | | |
| p99 | 4.8 | 2.9 | 1.5 x | **missed** |
| p99.9 | 7.9 | 5.9 | 1.5 x | met |
| Bytes to the store for each byte | 3.6 | 2.2 | 2.7 | **missed**; two earlier runs had 2.4 and 2.6 |
| A database, p99, ms | 697 | 557 | 1.5 x | **open**: both stalled, perhaps while b's tmpfs reserved space |
| Saturated, writes/s | 39,000 | 54,300 | | |
| A cold read over NBD; a warm one; the disk's own, us | 309; 231; 127 | | 2 x the disk's | **missed** |
| Idle: bytes written; % of a core, with the scrub | 0; 0.7 | | 0 bytes | met |

**Memory and starts**: `large --in-memory a,b` under 15,000 writes/s, on a busy machine, with a build that has its checks. The search for the peer adds 2 s to each start.

| Full | Runs | Peak memory, MiB | From a crash to the status, s |
|---|---|---|---|
| 4 TiB with a replica and a copy, 18 million changed a side, through a meeting | 3 | 292 (296) | 1.3 (1.6) |
| 4 TiB, 500 million changed a side, through the first meeting | 2 | (582) | (1.7) |
| 4 TiB with six copies of 18 million | 1 | 159 running; 354 until their marks are on the disk | 1.4 |
| 16,380 GiB with a nearly empty log | 3 | 163 (169) | 1.1 (1.3) |
| Target | | 400; 700 after any cut | 2 |
| 4 TiB with the old store, at ffa8c54 | 1 | 9,014 | 12.5, to the first read |

**Reads in sequence**: `aged --mib 1024`, once, on that busy machine. Over a fresh volume's, they were 1.18 when aged, 1.30 after a release, and 1.16 after a conversion; the target is 0.9.
That is once the sweep has come to rest. While most of that small volume was still in the log, it was 0.42. A trim's space was back in 8 s.

## Stalls

    make bench PART=stall                                  # every case, through each node, with each timer
    make bench PART=stall FLAGS='cut random --through b --timer short --verbose'
    make bench PART=soak

Each case gets a new pair with default settings, TCP's CUBIC, and 15,000 writes/s, which two writers share. Lossy and narrow links carry single packets of 1,500 bytes.
Every block is then read back on both nodes, or after a divergence on its writer's. `--help` describes the cases, and `--seed` repeats the drawn ones.
`--timer long` puts `rto_min 200ms` on the route, as kernels before 6.15 have it. The peer's acknowledgements still come sooner than on those.
Plain `make bench` runs the cases through b with the short timer, leaves out `full-history`, and soaks for ten seconds. The plots are `stall-*.svg`.

| Figure | |
|---|---|
| wait, meeting, before | The longest wait of any write during the fault; from its end until the pair is level; and in the second before it, which shows how quiet the machine was |
| frozen | The part of the fault in which some write was in a wait of over 0.1 s |
| done | Writes answered over writes due, in the fault's worst five seconds |
| splits | Links that the writer lost or left |
| on one disk, for | Writes acknowledged while not mirroring, and the longest time from such a write until the pair was level |
| back | From the fault's end until new writes are mirrored again |

These are medians (and the worst) of three runs through a, on tmpfs, with six pairs at once on a 32-core AMD EPYC virtual machine. Without a fault, the longest wait was 11 to 39 ms.
With the short settings, at least 96% of the writes were done, and mirroring was back within 0.5 s. A limping disk misses its target of 300 ms. The worst runs of the writer's own disk, and of light loss and random faults with the long timer, miss theirs.

| Fault | Longest wait, ms | Writes on one disk | For how long, s | With `patience = "0s"`: wait; on one disk |
|---|---|---|---|---|
| Silent cut of 2 s | 38 (41) | 30,400 | 4.9 | 737 (775); 31,100 |
| Killed peer | 37 (37) | 31,800 | 5.6 | 683 (684); 31,800 |
| Flaps for 5 s | 41 (44) | 53,800 | 8.8 | 1,058 (1,778); 0 |
| 5% loss | 49 (58) | 49,800 | 7.1 | |
| 100 kB/s | 42 (72) | 75,800 | 9.7 | 5,045 (5,062); 0 |
| 100 Mbit/s | 54 (63) | 64,300 | 7.9 | |
| Frozen peer | 297 (346) | 30,200 | 5.6 | |
| The peer's disk hangs | 282 (300) | 76,400 | 8.1 | |
| The peer's disk limps | 340 (346) | 75,400 | 7.8 | |
| Its own disk hangs | 943 (1,019) | 76,000 | 8.1 | |
| Long timer: silent cut | 38 (38) | 30,500 | 5.4 | |
| Long timer: 1% loss | 65 (195) | 3,800 | 0.1 | |
| Long timer: 5% loss | 62 (77) | 75,100 | 8.1 | |
| Long timer: random faults | 98 (205) | 54,400 | 8.4 | |

## The first design, and its rebuild

Those at b7e7a4f and earlier are of the first design, from before the rebuild, whose last commit was 3511fa8. Their "diverged" mirrored nothing, and their "after `resolve`" was a resync.

### The cycle, at 98c04c7

`twinvol-bench cycle`, with uniform traffic through a, alternately on 3511fa8's binary and on 98c04c7's, three times each, on a 32-core AMD EPYC virtual machine
that ran nothing else. Both nodes share its one disk. No run was dropped, and no block read back wrong. Figures are median (worst).

| At 15,000 writes/s | 98c04c7 | 3511fa8 | Target | |
|---|---|---|---|---|
| p99 connected, ms | 1.66 (1.80) | 1.55 (1.61) | | |
| separated | 1.20 (1.29) | 1.18 (1.24) | 2 x connected: 3.3 | met |
| resyncing | 4.36 (5.24) | 3.14 (4.09) | the same | **missed** |
| both sides writing apart | 1.56 (1.77) | 1.31 (1.38) | the same | met |
| fetching replicas | 8.33 (9.27) | | the same | **missed** |
| diverged | 4.02 (4.65) | 1.24 (1.38), on one disk | the same | **missed** |
| with a copy held | 2.02 (2.17) | 1.46 (1.61) | the same | met |
| p99.9 while fetching replicas, the worst phase, ms | 10.9 (15.9) | | 10 | **missed** |
| Stall at a silent cut, ms | 727 (730) | 730 (762) | 1,000 | met |
| when the peer is killed | 223 (226) | 222 (223) | 1,000 | met |
| at reconnect | 14.0 (18.2) | 8.2 (11.4) | 100 | met |
| Time to level / split | 0.235 (0.240) | 0.217 (0.225) | 0.2 | **missed** |
| `resolve` to level, s | 0.033 (0.036) | 3.56 (3.76) | | |
| Data moved by `resolve`, MiB | 0 (0) | 1,028 (1,030) | 0 | met |
| Idle resync, MiB/s | 507 (468) | 526 (445) | | |
| Peak memory, MiB | 94 (101) | 83 (85) | | |

The likely cause of the slower resyncing and diverged phases is that a write there waits for two syncs in a row; [the journal](fetch-then-switch.md) says why. While diverged, the one disk also takes
each of 30,000 writes/s twice. Skewed traffic, and the other parts, have not been measured on an idle machine since the rebuild.

### Every part, at b7e7a4f

`twinvol-bench all`, which is what `make bench` runs, alternately on the `baseline` tag's binary and on b7e7a4f's, three times each,
on a 32-core AMD EPYC virtual machine that ran nothing else (one virtual disk, which both nodes share). Its CPUs waited for real ones
for at most 1.5 s in a run of about 400 s. No run was dropped, and no block
read back wrong. Figures are median (worst), and verdicts go by the median; † marks a target that the worst run missed.

| The cycle, at 15,000 writes/s | Uniform, through a | baseline | Skewed, through b | baseline | Target | |
|---|---|---|---|---|---|---|
| p99 connected, ms | 1.58 (1.8) | 1.9 (2.0) | 1.76 (1.8) | 2.4 (2.5) | 10 x the disk's: 2.6 | met |
| separated | 1.2 (1.3) | 1.7 (1.7) | 1.1 (1.2) | 1.6 (2.8) | 2 x connected: 3.17; skewed 3.51 | met |
| both sides writing | 1.3 (1.4) | 1.8 (2.0) | 1.4 (1.4) | 2.6 (3.4) | the same | met |
| diverged | 1.3 (1.3) | 1.8 (2.1) | 1.5 (1.5) | 2.1 (2.1) | the same | met |
| with a copy held | 1.4 (1.5) | 5.1 (5.1) | 1.6 (1.9) | 7.2 (8.5) | the same | met |
| resyncing | 3.18 (3.2) | 8.3 (12) | 4.05 (4.3) | 7.6 (8.9) | the same | **missed** |
| after `resolve` | 3.01 (3.3) | 15 (18) | 3.53 (4.2) | 17 (21) | the same | **missed** when skewed; uniform met† |
| p99.9, each run's worst phase, ms | 6.3 (6.4) | 34 (34) | 7.2 (8.8) | 23 (31) | 10 | met |
| Stall at a silent cut, ms | 726 (734) | 754 (759) | 764 (780) | 757 (760) | 1,000 | met |
| when the peer is killed | 220 (221) | 240 (245) | 228 (230) | 241 (245) | 1,000 | met |
| at reconnect | 7.4 (10) | 29 (35) | 9.2 (9.5) | 9.5 (12) | 100 | met |
| Time to level / split | 0.202 (0.21) | 0.39 (0.47) | 0.095 (0.11) | 0.20 (0.22) | 0.2 | **missed** when uniform |
| Resync bytes / bytes changed | 1.00 (1.00) | 1.00 (1.00) | 0.97 (0.97) | 0.95 (0.95) | 1.05 | met |
| Extra resync after a crash; halfway, MiB | 1.4 (1.5); 2.3 (2.5) | 0.7 (1.4); 7.3 (8.0) | none | none | 64 | met |
| Idle resync, MiB/s | 556 (450) | 347 (326) | | | 0.7 x the disk's 299 | met |
| False splits beside a resync | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 | met |
| Idle node: memory; disk, MiB | 15 (15); 24 (24) | 7.5 (7.6); 24 (24) | 15 (15); 24 (24) | 7.5 (7.6); 24 (24) | 32; 32 | met |

The p99 when resyncing and after `resolve`, and the uniform time to level, lie about at their bounds, and which side they fall on changes from series to series.
Against each cycle's own connected p99, the resync's was 1.3 to 2.8 times, and that after `resolve` 1.5 to 2.5 times.
[The journal](short-turns.md) has the bottleneck, which is the source's event loop, and what was tried.

| For each write, uniform | Connected | Separated | Resyncing | Diverged | After `resolve` | Copy held |
|---|---|---|---|---|---|---|
| Syncs | 0.18 | 0.23 | 0.12 | 0.21 | 0.11 | 0.20 |
| Bytes to disk | 8,950 | 9,190 | 8,710 | 9,060 | 15,800 | 9,190 |

| Closed loop | Through a | baseline | Through b | baseline | Target | |
|---|---|---|---|---|---|---|
| 4 x 32 in flight, writes/s | 83,300 (74,700) | 60,800 (59,500) | 76,400 (74,600) | 60,200 (56,800) | 5 x QEMU; aim for 10 | met: 5.9 x |
| CPU, s a million | 27 (30) | 27 (28) | 29 (30) | 29 (32) | 40 | met |
| 8 x 128 in flight, writes/s | 106,000 (97,700) | 111,000 (102,000) | 113,000 (98,800) | 107,000 (91,900) | | |
| Separated, 4 x 32 | 116,000 (110,000) | 94,400 (87,300) | | | 0.95 x without marks | met†: 0.98 x |
| the same without marks | 118,000 (101,000) | | | | | |
| Separated, 8 x 128 | 200,000 (197,000) | 207,000 (179,000) | | | | |
| One in flight, writes/s | 2,140 (2,100) | 1,840 (1,280) | 2,210 (2,010) | 1,680 (1,650) | 2 x QEMU | **missed**: 1.3 x |
| its p50, us | 441 (451) | 528 (675) | 428 (471) | 576 (585) | | |
| beside 15,000/s | 726 (727) | 1,080 (1,090) | 744 (952) | 1,140 (1,360) | 2 x alone: 882; through b 856 | met† |

| Yardsticks, in twinvol's runs; in the baseline's | Writes/s, many in flight | One in flight | p99, ms |
|---|---|---|---|
| The disk (fio), for each of two jobs | 31,500 (26,800); 31,700 (27,800) | 6,530 (6,250); 6,850 (6,180) | 0.26 (0.27); 0.25 (0.26), one in flight |
| nbdkit's null server | 183,000 (183,000); 176,000 (175,000) | 15,400 (15,300); 16,800 (16,400) | 0.34 (0.36); 0.33 (0.35) at 15,000/s |
| QEMU's mirror | 12,900 (11,500); 12,700 (12,600) | 1,640 (1,610); 1,610 (1,550) | does not sustain 15,000/s |

| `aged` | Fresh | Aged | baseline, aged | qemu-nbd, one copy |
|---|---|---|---|---|
| 4 KiB random writes/s, 4 x 32 | | 55,300 (54,100) | 37,000 (31,500) | 20,900 (20,800) |
| as a multiple of fio beside its twin; the target is 0.7 | | 1.8 (1.7): met | 1.1 (0.92) | |
| 4 KiB random reads/s, 4 x 32 | 129,000 (110,000) | 157,000 (139,000) | 132,000 (122,000) | 19,700 (15,200) |
| one in flight | 7,210 (6,560) | 7,730 (7,680) | 5,410 (4,720) | 4,700 (4,410) |
| 1 MiB sequential reads, MiB/s | 1,720 (1,330) | 617 (543) | 625 (530) | 1,150 (1,050) |
| 1 MiB sequential writes, MiB/s | 523 (513) | 303 (278) | 202 (178) | 871 (847) |

- The baseline is better in places. It read a fresh store in sequence at 2,110 (1,870) MiB/s. The aged store takes 1.47 times the volume's size on disk,
  against 1.21; an idle node, twice the memory; and a write after `resolve`, 15,800 bytes to disk against 10,700.
- `steady` for the full 30 minutes, once, at b7e7a4f, on another otherwise idle 32-core virtual machine: 60,000 writes/s and **no false split, which meets that target**.
  The p50 was 1.1 ms, the p99 272 ms and the slowest write 546 ms. Both nodes read back right.
- For 30 minutes, once, on two separate 8-core machines at 691386b: `load --depth 128` filled their link, at 21,600 writes/s. There was no split, the
  slowest of 38.8 million writes took 220 ms, and both nodes read back right. That link could not carry 60,000.
- `steady`, 30 s at 60,000 writes/s: no false split in any run. That is close to saturation
  here: it kept up 60,000 (60,000) writes/s with a p99 of 0.17 (0.17) s. The baseline did 54,400 (53,900) with 2.8 (3.0) s.
- `full`, a million changed blocks of which 400,000 held data: 61 (62) MiB of memory, serving 2.4 (2.7) s after a crash,
  a stall of 5.8 (13) ms at reconnect, and level in 0.11 (0.13) of such a split, or 0.17 (0.20) when both sides had written.
  The baseline took 0.20 (0.21) and 0.40 (0.41).

### Earlier runs, where they were worse

Three runs each, on machines of the same kind. This file has the tables of the first as of 3c251d5, of the next two as of eb9341a, and of the rest as of 691386b.

- **eb9341a**, undisturbed, with the same write path as b7e7a4f: p99 2.1 (2.5) ms connected, 4.17 (4.4) resyncing and 4.03 (4.5) after `resolve`, which met
  their higher bound; p99.9 9.0 (14); level in 0.24 (0.32); 69,800 (68,500) writes/s saturated; aged sequential reads a fifth slower than the baseline's.
- **58ba66c**, undisturbed, a shorter series: p99 after `resolve` 3.8 (4.2) ms when uniform, a miss; see [the journal](device-queue.md).
- **691386b**, undisturbed: one skewed cycle had a p99 of 8.2 ms and a p99.9 of 78 ms connected, and the cause was not found. The uniform p99 after
  `resolve` was 2.9 (5.6) ms, and the time to level 0.25 (0.25), a miss. Its saturated rate was better: 84,000 (71,500) writes/s, 7.1 times QEMU's.
- **4791030**, undisturbed: p99 resyncing 5.0 (5.1) ms when skewed and after `resolve` 3.6 (4.5) when uniform, both misses; 66,700 (65,900) writes/s
  saturated. One uniform cycle had a p99.9 of 65 ms connected and 79 ms separated, also unexplained. Its uniform time to level was better: 0.17 (0.28).
- **50ff22f**, undisturbed, cycles only: p99 resyncing 3.5 (4.8) ms uniform and 4.4 (4.8) skewed, a miss; level in 0.207 (0.214) of the split.
- **f7feddf**, on a busy host (the CPUs waited 138, 88 and 0.5 s): p99 5.9 (13) ms connected and 11 (15) resyncing, p99.9 21 (31), level in 0.34 (0.44),
  43,300 (32,600) writes/s at 45 (48) s of CPU a million, 1,290 (988) with one in flight and 2.5 times the latency beside 15,000/s.
  Separated, it did 0.83 of the rate without marks; five undisturbed runs at ffa8c54 showed no such price.
- **f7feddf and ffa8c54 against b82a654**, from before the store held each write until its sync: all twelve saturated medians were lower, by about 8%.
  A later series [could not confirm that loss](short-turns.md), and switching the holding off gained nothing.
