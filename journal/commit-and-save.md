# From a commit to durable, and from a save to saved

## The problem

A lone write took twice as long as the floor with two syncs, where the target is 1.2 times. Most of it is two steps in a row: the commit with its echo, and then the memo's save.
Under load a write waits for two of each ([sweep-pace](sweep-pace.md)).

## First round: threads

[Switches](../experiments/commit-variants.patch) changed the variant every 50 ms within `--fresh write-path --cases one,even,saturated --turns 1`, so that each met the same disk.
Both nodes shared one virtual disk on an idle 32-core machine. Each figure is the leader's median in µs, as the median (worst) of six runs.

| | Before | **One hand-over, and the stamp opened early** | That, with one flush |
|---|---|---|---|
| A commit of one block | 462 (506) | 442 (487) | 426 (495) |
| Its save | 486 (515) | 452 (492) | 453 (499) |
| A commit of 2 to 31 blocks | 838 (979) | 854 (1,021) | 860 (1,066) |
| Its save | 703 (787) | 681 (789) | 671 (738) |
| A longer commit | 858 (966) | 832 (1,015) | 879 (1,041) |
| Its save | 651 (733) | 622 (683) | 590 (664) |

- **One hand-over.** The commit and its echo each had a thread, and the first woke the second. While the threads poll, one call now starts both. A lone commit was quicker in all six runs, by 2 to 54 µs. Under load it shows no gain.
  A real-time node keeps its two threads, since the ring would make it wait for the kernel's ordinary workers.
- **The stamp is opened while the memo's pages are on their way.** Two opens and the stamp's mark came after the sync. A lone save was quicker in five runs of six, by about 25 µs. The stamp is still written only once the memo is durable.
- **One flush for both files** was left out then. It gained under 5%, and holds only on ext4, with direct I/O, and for a ring that is wholly written. I had expected 15%, since a probe on a quicker disk took 71 µs in place of 99.
- **Zeros only ahead of commits under 4 blocks,** in place of 24. At 15,000/s, p99 was 3.1, 7.1 and 10.0 ms, against 5.6, 6.1 and 7.5. The runs differ more than the variants, so nothing was changed.
- **Direct I/O for the memo** was only probed, on a busy machine: 69 µs with one sync and 92 as two durable writes, against 78. A hung disk would then block the writes that stand in for a sync.

## The trace

The kernel's events for block requests, system calls and dirtied inodes showed what the count of syncs did not. The disk serves requests in the order of their arrival, so what matters is how many *trips* follow each other.

| Trips in a row, before | |
|---|---|
| A commit | Both writes; a block of the inode table; a flush; a second flush |
| A save | Both writes; a block of the inode table; a flush |
| Each step of the floor | A write; a flush |

- **The inode's block.** Each save asked for the stamp's times. Since Linux 6.13 that gives the stamp's next change an exact time, which moves on the clock of *all* files.
  So 1,213 commits changed the log's inode 1,220 times, where the kernel's tick would have done so 125 times. Without a journal, ext4 writes that block in each sync.
- **The second flush** cannot join the first, which the kernel sends at once.
- **A fresh log.** Its zeros went out back to back, 256 KiB at a time, and each trip waited behind them. Where they came too late, a commit had to record its extent.
- **A busy disk multiplies all this.** A flush took 28 µs behind nothing, 120 behind 64 KiB, 290 behind 256 KiB and 530 behind 512 KiB (medians, on a shared machine).
- The stamp's own calls take 12 to 25 µs of a save, and a hand-over to a polling thread about as long.

## Second round: requests

[The switches](../experiments/requests) ran on idle 32-core virtual machines, with a fresh pair for each variant, in shuffled order. *Plain* is ext4 without a journal.
The journalled ext4 and the XFS are loop devices on that disk, with b in memory. Each cell has a lone write's p50, and then p50/p99 at 15,000 even writes a second, in µs.

These are medians of only two runs, so differences under 10% mean nothing. From the third row on, each is on top of the second. On plain ext4 those from the fourth on have the third too.

| | Plain, both nodes | Plain, b in memory | ext4 with a journal | XFS |
|---|---|---|---|---|
| Before | 1,192; 2,542/6,952 | 846; 1,636/2,834 | 1,092; 2,126/3,897 | 1,057; 2,096/3,738 |
| **The stamp's times are not asked for** | 878; 1,947/5,676 | 728; 1,470/2,729 | 1,092; 2,115/4,824 | 999; 1,870/3,488 |
| The stamp's inode lies far from the memo's | 970; 2,005/5,896 | 700; 1,373/2,522 | | |
| One flush | 974; 1,968/5,682 | 646; 1,272/2,829 | 1,006; 1,842/3,946 | 912; 1,735/3,600 |
| The memo by direct, durable writes in a ring | 936; 1,898/5,839 | 732; 1,441/2,566 | 1,022; 1,815/4,018 | 1,106; 1,822/3,632 |
| Zeros only ahead of commits under 3 blocks | 1,002; 2,518/3,972 | 681; 1,600/2,524 | 997; 2,911/4,382 | 1,111; 2,281/3,396 |
| The log is written beforehand | 1,020; 1,896/2,837 | 685; 1,288/2,126 | 1,086; 1,830/2,706 | 1,050; 1,860/2,694 |

So the first change gains little or nothing with a journal. The last gains the most, and on every file system. Both it and one flush were then built in full, and
timed on a full 16 GiB volume with an empty log, as after an import. These are medians of three runs, with the worst p99:

| Each adds to the one before | Plain, both nodes | ext4 with a journal | XFS |
|---|---|---|---|
| The stamp's times are not asked for | 855; 1,745/5,280 (5,641) | 1,005; 2,019/5,270 (5,758) | 1,036; 1,869/3,491 (4,373) |
| **The stock** | 875; 1,756/2,656 (2,832) | 1,086; 1,874/3,024 (3,153) | 1,221; 2,222/3,463 (4,331) |
| **One flush** | 866; 1,668/2,446 (2,653) | 874; 1,609/2,500 (2,779) | 1,041; 1,711/2,684 (3,277) |

On XFS the stock showed no gain there, although the written log had in the first table. That was not traced.

### The stock

A new node must stay within 32 MiB, and a burst's space must come back. So the stock goes by the data: an idle node writes up to 4 GiB of log ahead, while the log is under 1/32 of the data and a fifth of the free space.
On a full ext4 and a full XFS it gave way to the sales, from 248 MiB to 21 and 46. A volume under about 0.5 GiB has none, and one under 64 GiB has too little for a long peak.

To keep whatever a load has needed would help those too. But one `dd` would then hold gigabytes for good, so it was not built.

Zeros under load stay as they were. Without them p99 fell by up to a third, but p50 rose by 22 to 38% on the file systems with a journal. Pieces of 64 or 128 KiB gained nothing.

### One flush

It needs ext4 or XFS, direct I/O, and a device with a volatile cache and without FUA. Any other device makes each durable write in one trip. An echo that needs a new extent, as beside a snapshot on XFS, gets a sync of its own.
An independent test cut the power 320 times just after a reply, and the echo was always there.

It was first used for every commit, and lost in two cases, since the thread now sleeps for the flush that the kernel used to send:

| | Two durable writes | One flush |
|---|---|---|
| A database on a fresh volume, idle machine, three runs: connected, p50, ms | 2.0 (2.0) | 2.2 (2.4) |
| in the resync, p50; p99 | 4.3 (4.5); 7.8 (9.5) | 5.3 (5.4); 8.6 (11.7) |
| A lone write at a load average of 60, ten runs, p50 | 1.0 (2.5) | 2.6 (6.0) |

In the last case one in nine of its wake-ups waited over 0.5 ms for a core. So it is now used only while the node polls, and for up to 64 KiB. **That combination was not timed again,** and whether the database lost by its commits' length or by its fresh log was not separated.
A service with real-time priority has no ring, and so gains nothing.

## What stands in the way

On a fresh volume, with both nodes on one disk, a lone write took 944 and 1,006 µs beside the floor's 555, and p99 at 15,000/s was 4.3 and 4.9 ms beside 1.4. The targets of 1.2 and 1.4 floors are missed. Separated, a lone write takes 1.06 floors.

- **Not the echo and the twin,** as I had guessed. A floor that writes both took 599 µs, and had a p99 of 1.6 ms.
- **A fresh log** is about half of that p99, by the tables above.
- **The lone write's remaining 350 µs** are no longer in the count of requests: one flush took three of its sixteen, and no time. The floor has no thread that sleeps, and each of its nodes begins its save without waiting for the other.
  Here both saves wait for the slower commit and a message, and a save sleeps twice. The direct memo, which polls, gained nothing, so the order is the likelier cause. That was not shown.
- **In a resync** the trips stand behind the resync's own requests, which only their pace can change.
- **Random reads** fill the event loop, and its profile is flat: no function of twinvol's has over 6% of it, and the kernel has a third. They need a second loop.
- **Writes of 1 MiB** spent most of the disks' threads on a log in memory that grows, and a quarter of the loops on checksums. Neither they nor saturation were timed again.
- **A save** sent the disk 8 KiB while connected: 2,443 pages for 1,214 saves. A memo of over 4 KiB takes twice that, by its format.

Not built: to begin the save once the commit is durable, and let only the reply wait for its echo. With one flush they end together.

## Third round: spreading the zeros

A fresh log's zeros came in bursts of up to 128 pieces. During one, a write stood behind a piece on each of its trips. Now a piece waits until the commits have used half its length, or for 10 ms. An idle log is written as fast as before.

[The variants](../experiments/spread-zeros.patch) ran in shuffled order, six times each, on an idle 32-core AMD EPYC: `--fresh write-path --cases even --turns 1`. Median (worst), in µs. The floor's p99 was 1,500.

| A piece | For each so much of the log | p50 | p99 |
|---|---|---|---|
| 256 KiB | Back to back | 2,050 (2,620) | 4,880 (5,870) |
| **256 KiB** | **128 KiB** | 2,380 (2,830) | **3,740 (4,190)** |
| 128 KiB | 64 KiB | 2,410 (2,910) | 3,790 (8,080) |

Each of the six runs had a lower p99 than any from before. **The price is a sixth more at the median,** while the log grows, since most writes now meet one piece. It is 2.5 floors, so the target of 1.4 is still missed.
In the product a growth's first piece does not wait, and a short piece has a short pause. That was not timed again, and neither was a lone write.
