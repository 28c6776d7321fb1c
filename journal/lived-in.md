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

## Putting a volume in order

Every depot's volume will be a converted one. So is any that was first written at random.

| Option | |
|---|---|
| Block `b` in slot `b + shift`, as the prototype did | Exact, but a half-empty volume needs scattered holes reserved beyond its file's end |
| Rewrite only the bad segments | Needs long runs of free slots, and what it frees is scattered |
| **Close up, a window at a time** | Works in the slots that there are, and with whatever room there is. Each block moves twice, and each window costs a lap of the map |

Each segment counts its *breaks*, so nothing has to tell the store that it was converted. All that is recorded is the frontier, once for each window.
Half of the store's model runs have it on. Their 1,200 seeds pass. The simulator's stores are too small to set it off.

A pair of 1 GiB that 0.1.0 had overwritten twice read 253 MiB/s just after its conversion. It was in order about 40 s later, and read 1,150, against 993 when fresh. That is one loaded run. A volume of 4 TiB was not timed.
