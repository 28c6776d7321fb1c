# Disk engines: never wait on the event loop

**Problem.** A node must notice that its own disk has hung, and answer `status` meanwhile, so its one thread may
never sleep in the file system. io_uring first tries each operation on the submitting thread. It asks the file system
not to wait, but I expect that a journal or an extent block can still make it; I did not provoke that.

**Options.** Real pair on one ext4 disk, 4 TiB volume, random 4 KiB writes from fio's nbd engine. Two rounds of 2 to
3 s, on a 32-core VM whose load average was 13 to 24 from other work on the same disk.

| Engine | One at a time, p50 us | At 15,000/s, CPU us per write on the client's node | Saturated, writes/s | and its CPU us |
|---|---|---|---|---|
| io_uring, always on kernel workers (`ASYNC`) | 602, 659 | 40, 36 | 58,000, 68,000 | 13, 13 |
| io_uring, tried inline first | 733, 602 | 29 (held only 7,000/s), 32 | 31,000, 75,000 | 12, 13 |
| Up to 16 threads | 692, 627 | 38, 43 | 47,000, 64,000 | 15, 15 |

**Choice.** `ASYNC`, because it alone among the ring's modes cannot block. The noise here is larger than any difference
in latency or throughput, so these runs rank nothing; inline seems to save a tenth to a quarter of the CPU at
moderate load. Measure again on a quiet machine before trading safety for that. Threads are the fallback, and also empty files for
the ring, which cannot truncate before Linux 6.9.

**Since changed** to inline submission ([write-path.md](write-path.md)), and then to threads with a ring each ([short-path.md](short-path.md)).

**A killed daemon's writes can outlive it**, since the kernel finishes direct I/O after the process has gone. A lock
file alone would let the next daemon begin recovery under them. So the data files are locked too: each operation in
flight keeps its file open, and with it the lock. This is from reasoning; no test has shown the race.
