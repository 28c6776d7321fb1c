# Timing a switch at full size

**Problem.** A switch, `resolve` or a merge must hold writes for at most 20 ms at 18 million changed blocks a side. That is 72 GB for each of four versions.

| Option | |
|---|---|
| Real data | About 500,000 blocks a side fit in 12 GB. Kept as `--real`, to confirm |
| Write-zeroes, or synthetic zeros fetched over the link | Zeros are stored as no entry, so the replica would be empty and the switch flattered |
| Forge the notes as well as the maps | The benchmark would have to know the history's format, and a forgery might be a state that no pair reaches |
| **Let a real pair make the notes in a tiny split, and add entries and marks to both stopped stores** | Chosen. A history counts writes, not blocks, so the pair stays consistent. It takes about 20 s for each case |

[docs/benchmark.md](benchmark-runs.md#the-switches) has the method.

**What it found.** The switches themselves were short in the first runs: 7, 14 and 16 ms, with the 32 cores half busy. With twice as many jobs as cores they were 21, 21 and 78 ms, so only an idle machine can judge the target.
But writes waited 200 to 780 ms whenever a snapshot began beside a large layer,
which happens after a diverged meeting and while a merge is built. A snapshot shares the layers, and a write copied the whole group of 64 leaves that it fell in, about 88 KB.
So 15,000 scattered writes a second copied 360 MB within a second, and the profile was mostly page faults. Leaves are now shared one by one, for one more pointer in each lookup.

| A merge at 18 million a side; the worse of two alternating runs, on a busy machine | By group | By leaf |
|---|---|---|
| Longest wait at the meeting, ms | 318 | 122 |
| while the union is built, ms | 277 | 105 |
| Peak memory, MiB | 1,857 | 1,495 |

**What is left.** Every meeting sends and logs all of the `changed` marks again, though no data: 36 MB each way, and 1 to 2 s until the pair mirrors. That fills the journal, so a snapshot follows.
