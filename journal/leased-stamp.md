# Leasing the stamp

**This was built and taken out again, because it weakens a promise.** It is kept as `experiments/leased-stamp/leased-stamp.patch`, which applies to 67ecc11d.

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

## What it costs

A memo whose time is late beside an open stamp without its word passes for a restore. So there is a needless `OLD_DISK` if the machine restarts before a burst has been closed, and the memo's disk had stalled or failed for a second, or the memo is then touched.
A node that loses power in a burst, and then has a backup written over its memo, leaves the same files.

That was at first taken for an acceptable cost. But 0.1.0 promises that a write which failed, landed late or was torn never passes for a restore. A review pointed out that such a node sells nothing alone, and that a peer which was down should then report a false loss too. No test had that case, and the test of a torn save had been narrowed to an idle node.

## What would close it

None of these was tried. The two runs must leave different files.

- Carry commits in the memo, and sync the stamp beside it. The stamp may then be one save ahead, and the carried bytes would have to make that harmless.
- Use a file's birth, as a clean stop does ([W8](bugs/W08-a-cold-backup-passes-for-a-restore.md)): each burst saves into a new file, which no earlier backup has. A backup from the same burst still needs an answer.

## A lesser cost

A node that is killed in a burst and never starts again leaves its word, of one page, until the next boot.

## How it was checked

- `leased_stamp.rs` has real daemons. It fails if an open stamp vouches without its word, if the word is not kept up, if a word that was put back counts, and if the word never counts.
- With the memo on its own ext4, a busy node was killed 40 times in a freeze of 1.4 s. Its file system was shut down 40 times, half of them with the journal flushed, and the word taken away. The stamp was open in all 80, and none raised the alarm.
- The first build let a killed daemon's late write of the memo land beside the next daemon. The lock goes by the name of the writing thread, and the other one now wrote. A test in `hangs.rs` failed on that name.

The simulator has no file times, so it sees none of this.
