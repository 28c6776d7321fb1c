# The floor in the benchmark, and the first round against it

## The problem

The write path was judged against fio's durable write, which says nothing of what a mirror must pay for its link, its cipher and its second sync.
And the figures moved with the virtual disk: a bare durable write has taken 100 to 800 µs on machines of one kind.

## The floor

`testing/floor` is a mirror with one polling thread for each node, and no map, sweep or recovery. It runs on the same disks, just before each turn of twinvol.
Its second sync follows each node's own commit, and runs beside the next one. twinvol's waits for both disks' commits, so it has one more message in a row.
The floor's link is loopback, where twinvol's is a veth pair. Both favour the floor a little.

## Two faults of the measurement

- **A forged store was of format 7.** So every lived-in figure of format 8 had been taken beside the conversion of a whole 4 TiB map. That includes the table
  [against 0.3.0](cost-of-fixes.md#040-against-030), and explains its slow return of a killed node. `forge` now keeps the store's format.
- **Forging writes many gigabytes.** Straight afterwards even the floor had a p99 of 5 to 20 ms with one write in flight, against about 1 on a fresh volume. The guess is that the
  host was still writing them out. The disk now rests for 20 s; that was not tested by itself.

## The round

babec01e against 87c8f946, alternately, with the commands of [the later commit's table](benchmark-runs.md#040-at-87c8f946).
The earlier commit's host was busy in its runs 1 and 3, so only run 2 is clean, and the comparison flatters the later one. Its first cycle ended in a panic of the benchmark, whose message was lost.

| | babec01e | 87c8f946 |
|---|---|---|
| The database's pages, p99, ms, in runs 2 and 3: connected | 3.6, 4.2 | 2.8 (3.3) |
| separated | 4.1, 3.9 | 3.7 (7.5) |
| resync | 12.7, 66.9 | 6.9 (23.5) |
| fetch | 14.8, 12.3 | **19.9 (27.4)** |
| diverged | 9.5, 13.9 | 8.1 (8.8) |
| rejoin | 75.1, 9.5 | 9.4 (14.8) |
| Time to level, s | 1.7, 2.0 | **2.4 (2.7)** |
| One write, p50, µs | 1,190 (1,311) | 1,031 (1,280) |
| 15,000/s, p99, ms | 8.7 (14.5); 5.6 in the clean run | 5.1 (7.4) |
| Saturated, thousands a second | 32 (28) | 45 (43) |
| with b in memory | 43 (40); 48 in the clean run | 67 (65) |
| CPU of a whole run, s | 633 (654) | 821 (842) |

So the worst phase got worse on a lived-in volume, although it improved on a fresh one. The base, the deposits and the new pacer all changed the fetch, and were not timed apart there.
That is the next thing to trace. Most of the gain in saturation is [polling](wake-ups.md), which doubles the cores.

What limits the rest: under load a commit takes about 650 µs and the memo's save 570, and a write waits for about two of each. The log was not yet [written ahead](commit-and-save.md#the-stock), and a write in a resync
then still had [four syncs](early-writes.md).
