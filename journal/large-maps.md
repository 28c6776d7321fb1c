# Large maps: 18 million blocks, and the whole 4 TiB

**Problem.** The targets for memory, restart and reconnect had never been measured at full size, and
no disk here holds 4 TiB. `twinvol-bench large` now writes a synthetic store under a real node: real
entries over a sparse file, slots shuffled, and a journal ten seconds of load short of its longest.

**How all this was measured.** Real daemons, on a 32-core virtual machine whose cores and disk were
shared with other work. Every figure is one run. Runs marked * had a saturated disk and a load average
over 200 beside them, so their latencies say nothing and are mostly left out.

## 18 million blocks, all changed

| | Before | After |
|---|---|---|
| Start to status | 9.4 s | 1.9, 2.0, 2.1 s; 2.5*, 2.6*, 3.0*, 3.2* s |
| Start to first read, without the peer (target 5 s) | 11.4 s | 2 s more than the above: one miss, at 5.17* s |
| RSS after recovery | 284 MiB | 261 MiB (peak 289) |
| After 15,000 writes/s and a snapshot | 484 MiB | 342, 345, 351*, 406* MiB |
| Peak as a resync's source (target 512) | 599 MiB | 495, 499, 458*, 510* MiB |
| Peak as its target, with its own 18 million | 420 MiB | 394, 397, 357*, 387* MiB |
| Longest write across the meeting (target 100 ms) | 42 ms | 35, 40 ms (91* ms, and 6* s with writes already 5 s late) |
| p99 and longest write during a snapshot | 34 and 45 ms | 1.2 and 7.3 ms; 1.0 and 6.2 ms |

The resync was watched for its first 20 to 35 s, which covers the source's sorting but only a tenth of
the blocks. Its p99 was 8, 11 and 103 ms, at 175 to 250 MiB/s; that was not looked into here.

- **Replay cost a microsecond a record**, and the journal could hold seven million. It is now limited to
  16 MiB and a sixty-fourth of the snapshot. The price is a snapshot every 80 s at 15,000 writes/s:
  about 190 bytes a write, by arithmetic. Sorting the records first was considered, and not built.
- **A leaf grew by an eighth**, which carried nearly every freshly loaded leaf into the allocator's next
  size class at its first write. It now grows by two entries, and the allocator does the rounding.
- Sets now go first in a snapshot, so that their shared chunks are let go of sooner. The three changes
  were measured together, so their shares are not known.

## The whole 4 TiB, on one separated node

| Start to status (target 30 s) | Total | Load | Replay | Free slots |
|---|---|---|---|---|
| With the shorter journal only | 68 s | 21 s | 5 s | 42 s |
| Slots queued by region | 43* s | | | |
| Threads touch the memory first; lookups overlap in replay | 53* s | 30 s | 5 s | 17 s |
| Read buffers reused; regions on four threads | 15.7* s | 7 s | 4 s | 4.5 s |
| The same, by `large`: first start, and after a kill | 12.7* and 13.2* s; 12.5* and 10.5* s | | | |

The shares are from `perf`, to within a second or two. Peak RSS was 8,909 MiB before and 8,998 to 9,026
after, of 9,216 allowed. Each checkpoint file reserves 11 GiB, where the old rule would have asked for 24.

- **Three quarters of loading was page faults**, since this hypervisor supplies memory on first touch. A
  test program touched 2 GiB in 5 s on one thread, 1.7 s on four and 0.9 s on eight.
- **Wrong guess:** that a restart after a kill would find its memory still warm. Only the first 2 GiB or so were.
- **The first try with threads was slower.** The loading thread still took faults all the time,
  apparently for a new 8 MiB read buffer each time. The daemon's pool keeps buffers of 4 MiB.
- Saving the free slots in the snapshot would avoid the census, but lose its check that no slot holds two things.
- Records that pile up during a snapshot (20 MB in 80 s) were appended in one turn. They now go in frames.

| 15,000 writes/s across a snapshot of 8 GiB | Seconds | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|---|
| First run, before the snapshot | 11 | 0.33 ms | 0.9 ms | 4.4 ms | 8.9 ms |
| During it, with compilers running beside it | 78 | 0.38 ms | 9.4 ms | 32 ms | 60 ms |
| On the idle machine, at 001210a: before | 9 | 0.32 ms | 0.9 ms | 3.9 ms | 7.0 ms |
| During it | 75 | 0.34 ms | 0.9 ms | 5.2 ms | 19 ms |

So the first run's tail was the neighbours', and one run on an idle machine meets the target. It also gave the
first read 12.6 s after a crash, and a peak of 9,002 MiB. Three more runs* were spoilt, with a p99 over 130 ms before
the snapshot began, and one on another machine did not finish in the 230 s allowed. No pair was measured with a full
map, for lack of disk.

## A 20-minute split, by `twinvol-bench full`

Both nodes were on tmpfs, whose first touches stall this machine for up to a second, so latency tails
mean nothing. Write-zeroes are marked and resynced, but have no data and no map entry.

| | One side wrote, crash halfway (before these changes) | Both wrote, then `resolve`* (after) |
|---|---|---|
| Real data and write-zeroes, on each writing side | 10 million and 8 million | 4 million and 14 million |
| Blocks read back, all right | 37,900,594 | 144,079,710, both copies included |
| Time to level, under 15,000 writes/s | 197 s | 207 s |
| Longest write across the meeting | 36 ms | 6 ms; 85 ms across `resolve` |
| Peak RSS | 408 MiB | 608 MiB |
| Resync sent, for 39,062 MiB changed | 39,079 MiB | |
| Crash to first read | 7.3 s | |

With real data throughout, the same rate would take about 350 s, which misses the target of 240 s.

## Going back to an image, and surrendering one: not changed at the time

With 18 million blocks, the store alone in memory took 3.6 to 4.8 s for `Revert` and 2.6 s for
`GiveUpSurroundings`. The profile is flat: a dozen lookups a block. Working a leaf at a time would need a second
copy of the rules for what an image keeps, and by estimate would still outlast the link's timeout.
It was done later after all: see [cheap-nodes.md](cheap-nodes.md).
