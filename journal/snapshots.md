# Snapshots and incremental backups

[Backups](../docs/backups.md) says how to use them.

## Decisions

- **A snapshot is a third kind of entry in the copies' catalogue,** so exports, fetching and releases are the copies'. It has no tip and no note in the memo, since losing one loses no write. So its promotion has no parents: the pair always diverges, and compares by hash ([N371](bugs/N371-a-promoted-snapshot-passes-for-a-restore.md) may come of that).
- **A level pair takes it in the feed,** between the same two writes on both nodes. Otherwise a node takes it alone, and the other fetches it before it says `connected`.
- **They are fetched newest first, each on top of the next newer.** Building each on the volume would take room by the square of their number.
- **Giving one up is each node's own affair.** The peer keeps its own, and it is not fetched again. A resync that does not fit gives up one at a time; at first it dropped them all.
- **One name on both sides** becomes `NAME~NODE` on both, for good, so that no script picks the wrong one.
- **The qcow2 writer is our own,** since the libraries seek, and a backup must go through a pipe. An independent check found two ways to a wrong restore, which `export/chain.rs` now guards against.
- **A page has one item for a span of versions.** With one for each version, 32 snapshots left 0.14 to 0.68 of the write rate, with stalls of up to a second.

## Measured

With `twinvol-bench snapshots`, in the dev profile, on a shared and busy machine.

| Target | Seen | Verdict |
|---|---|---|
| Under 10 ms of held writes on a full 4 TiB | On a forged 512 GiB at 15,000 writes a second, the longest write during a take: 2.7 ms in the median, 6.9 at worst | 4 TiB was not run |
| 32 cost under 10% of the write rate | One run on a saturated 1 GiB: 1.08 of the rate with uniform writes, 0.83 with skewed ones | Not shown |
| No memory to speak of | 5 to 14 MiB for 32, on that volume | Met there |
| `--since` goes by the changes | On 512 GiB: 26 MiB in 0.94 s, 728 MiB in 4.9 s | Met |
| `export` at 0.8 of the slower disk | 714 MiB/s to the same disk, where fio copied at 179 to 312; about 1,100 to `/dev/null`; on tmpfs 408 against fio's 2,355 | Met on this disk; missed on tmpfs, and not to be expected above about 1 GB/s |

Later, with release builds on an idle 32-core EPYC:

| Target | Seen | Verdict |
|---|---|---|
| Under 10 ms on a full 4 TiB | One run of 32 takes, forged, at 15,000 writes a second: the longest write was 5.5 ms in the median, and 15.3 at worst. In as long a time between takes: 3.3 and 24.7 | Met in the median. The worst is over, but no worse than without a take |
| `--since` goes by the changes | On 4 TiB: 42 MiB in 1.2 s, 814 MiB in 5.5 s | Met |
| `export` at 0.8 | With reads of 1 MiB and no copy in the daemon: 1,988, 1,195 and 1,460 MiB/s to the same disk, where `dd` copied at 973, 911 and 1,585. To `/dev/null`, 0.76, 0.86 and 0.98 of `dd`'s reading | Met |
| 32 cost under 10% | The runs hit their time limit. On a busy machine, skewed: 0.45 of the rate on 512 MiB for 3 s, and 1.21 on 2 GiB for 12 s, with at most 11 MiB more | The rate is not shown |

## The cost of 32

A profile showed the largest cost in `Recent::put`, which counted all steps of a bucket twice for each write, and each recent snapshot adds one. That took 6% of the event loop with 32, and 2.4% with none. It now counts none. The gain by itself is below the noise of these runs. The sweep's look at each version takes about 2% more, and was left.

`twinvol-bench --fresh snapshots --cases cost` then gave these shares of the rate without snapshots:

| Machine | Uniform | Skewed | More memory |
|---|---|---|---|
| Idle; 1 GiB, for 5 s, at 56,000 to 69,000 writes a second | 1.04 | 1.01 | 4 MiB |
| Busy; 512 MiB in memory, for 6 s | Not run | 0.88, 1.27, 1.13 | Up to 3 MiB |
| Busy, before that change | 0.64, 1.23 | 0.58 | Up to 2 MiB |

Two more runs on the idle machine timed out, while its host withheld the cores. So the target is met in one quiet run, and by the median of three noisy ones. Runs this short sweep little.

## The planted bugs

150 schedules catch six of the seven. `snapshot-whole-early` escaped those and the snapshots' named tests, since nothing cut the link before a snapshot's last block. A test now does.
