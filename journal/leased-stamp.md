# Leasing the stamp

The first build weakened a promise, and was taken out. It is kept as `experiments/leased-stamp/leased-stamp.patch`, which applies to 67ecc11d. The second narrows that hole to [two cases](#what-is-left). It went out in 0.2.0, and was then taken out too ([K7](bugs/K07-a-power-loss-passes-for-a-restore.md)).

## The problem

Each reply waited for three syncs in a row on each node: the data, the memo, and the memo's stamp. In a trace of 74529b7 the stamp took 177 of 905 µs.
It only tells a backup that was written over the memo from a write of the node's own that failed, was torn or landed late ([N145](bugs/N145-a-memo-that-failed-passes-for-a-backup.md)).

## The options

| | Outcome |
|---|---|
| Drop the stamp | Either such a restore is missed, or a torn save stops the sales |
| Write it without a sync | A power loss sets it back, and it then vouches for a backup ([N149](bugs/N149-a-restore-after-a-power-loss-took-the-stamp.md)) |
| Let it announce the next write, beside the memo's sync | A restore within that second would pass for the write |
| Mark it open at the first save after a lull | A sale that comes by itself would cost a fourth sync, to close it |
| **Mark it open at the second save within 250 ms, and name later saves in memory** | Built. A sale by itself costs what it did |

An open stamp vouches only with its *word*, a file on a tmpfs. The word is held to its own time as the stamp is, since a restore of all the machine's files would bring an old one back.
The word is removed only once the closed stamp is durable, so it still explains a memo whose disk has begun to fail. Release 0.1.0 cannot parse an open stamp, and so trusts none.

One thread writes the memo and syncs it. A second takes over the writes once that has taken 50 ms.

## What each change gains

A quiet machine with 32 cores and one virtual disk, release builds, `write-path --cases one --turns 3`, three runs in turn. The p50 of one write in flight, in µs: median (worst). The bare disk took 103 to 181, so differences under 10% mean nothing.

| Each adds to the one before | Leader | Follower | Separated | Leader, over the bare disk |
|---|---|---|---|---|
| ec164fe5 | 1,519 (1,704) | 1,524 (1,851) | 1,022 (1,118) | 8.9 |
| No look at the file's times | 1,386 (1,548) | 1,501 (1,548) | 910 (1,059) | 9.2 |
| The lease, and one thread | 1,040 (1,246) | 1,016 (1,039) | 612 (711) | 7.4 |
| [Carried commits](carried-commits.md), at 5ad41129 | 781 (805) | 801 (823) | 510 (511) | 5.2 |
| One direct, durable write | 765 (783) | 799 (841) | 480 (534) | 5.3 |

Each save checked with `fstat` that its file was still there. Since Linux 6.13 that gives the next write a new time, so its inode changes. A script that saves one page, 2,000 times each way, in turns:

| Median; CPU, µs | After `fstat` | Without |
|---|---|---|
| `pwrite` and `fdatasync` | 265; 106 | 171; 64 |
| `O_DIRECT` with `RWF_DSYNC` | 252; 104 | 175; 62 |

In the product that first gain is within the noise. **The direct write gains nothing that could be measured on this disk.** It is kept since a disk with FUA then needs no flush, which was not measured.
The ring was not tried again: in an earlier trial it gave 0.82 where a thread gave 0.81. Nor were writes of 512 bytes, which most disks would turn into a read and a write of 4 KiB.

### The first build

Both nodes shared one virtual disk, on 32 cores with a load average of 35 to 45. All variants ran at once, and took turns in bursts of 0.1 s: 40, 15 and 10 rounds for the three loads.
Figures are medians in µs, with the worst tenth in brackets. 0.1.0 is a release build, and the others are optimised builds with assertions. Differences under 10% mean nothing.

| | One in flight | 15,000/s, p50 | 15,000/s, p99 | 4x32, a second | Flushes; sleeps of one node, for a lone write |
|---|---|---|---|---|---|
| 0.1.0 | 2,956 (3,562) | 4,200 (5,871) | 9,050 (15,700) | 24,680 (22,490) | 6.8; 22.3 |
| Just before | 2,893 (3,259) | 4,449 (6,171) | 9,197 (16,258) | 25,595 (15,330) | 6.7; 21.9 |
| One thread | 2,871 (3,624) | 4,577 (8,622) | 9,036 (19,519) | 25,820 (24,030) | 6.7; 20.3 |
| **That, and the lease** | 2,303 (2,689) | 3,636 (9,858) | 8,236 (22,786) | 30,695 (25,650) | 4.7; 17.4 |
| Separated, just before | 2,111 (2,499) | 2,803 (4,926) | 8,205 (11,529) | 35,475 (32,150) | 3.5; 21.2 |
| Separated, with both | 1,600 (1,925) | 1,792 (4,411) | 6,445 (13,602) | 42,395 (38,420) | 2.4; 15.6 |

The lease takes a fifth off a lone write. One thread by itself saves 1.6 sleeps, and no time that could be measured. At 15,000/s the worst rounds were worse with the lease, and 15 rounds on such a machine cannot say whether that is noise.
Flushes are those of the whole device. In 30 further rounds the bare disk took 193 µs, 0.1.0 took 2,609, and this 2,007. So the target of five times the bare disk was **missed** here, presumably because each sleep waited for a core.

## The hole

A late memo beside an open stamp without its word passes for a restore. In the first build, the memo's file was still written while its disk stalled or failed. A power loss could then keep the new time and not the new slot. The node said `OLD_DISK`, and both reported a loss.
That was at first taken for an acceptable cost. But 0.1.0 promises that a write which failed, landed late or was torn never passes for a restore.

| Option | Outcome |
|---|---|
| Trust a time that lies before this boot | A restore from a rescue system is missed |
| Trust a memo that is newer than a stamp which trails by 100 ms | A backup of that last moment is missed |
| Save into two files by turns, each the other's stamp | A restore of one file, by one save, is missed |
| **Beside a stamp that may be open, write the file only within 250 ms of the last durable save** | Chosen. A stall or an error counts as a lull, and the stamp must be durably closed first |

Replies during a stall used to wait for the file's cache. Those memos now go to the word, where a start finds them. Order by time would be wrong there: a save that was stalled reaches the file after a newer one has reached the word. So the word's memo counts until one as new is in the file.

## What is left

| In one run | In the other |
|---|---|
| The process or its file system freezes for over 0.75 s between the look at the clock and the write. That lands, and the machine goes down before the stamp has been closed | The node is backed up at that save, and sells on. The machine goes down, and the backup is written over its files |
| The power fails in a burst, and somebody runs `chmod` on the memo, or moves it | The same, and a backup of that burst is put back with its times |

Release 0.1.0 tells each pair apart, by its sync. With the lease they leave the same files, so both raise the alarm. But it is only a possible loss, even beside a peer that was down, unless the node lacks a write that the two shared.
The lease is renewed every 10 s, so a backup that is older than that is still a loss. The file that replaces the memo carries the doubt across restarts, as an attribute. On a file system without those it is a loss.

## What it costs

Quicker saves are more saves. With carried commits too, the memo's disk gets 645 GB a day at 1,000 writes/s, where it got 551, and 2,127 at 15,000, where it got 731. Those were runs of 2 s. [The benchmark](benchmark-runs.md#the-memos-disk) has them beside the trailing memo.

If the stamp's sector fails in a burst, the memo is not saved until that is mended, and health says `MEMO_LATE`. A node that is killed in a burst and never starts again leaves its word, of a few pages, until the next boot.

## How it was checked

- `leased_stamp.rs` has real daemons. It fails if an open stamp vouches without its word, if the word is not kept up, if a word that was put back counts, and if the word never counts. Those were tried on the first build.
- In the second, the test of a stall before a power loss fails if the file is written meanwhile, and that of a sale during a stall fails if a start ignores the word's memo.
- In the first build, with the memo on its own ext4, a busy node was killed 40 times in a freeze of 1.4 s. Its file system was shut down 40 times, half of them with the journal flushed, and the word taken away. The stamp was open in all 80, and none raised the alarm.
- The first build let a killed daemon's late write of the memo land beside the next daemon. The lock goes by the name of the writing thread, and the other one now wrote. A test in `hangs.rs` failed on that name.

The simulator has no file times, so it sees none of this.
