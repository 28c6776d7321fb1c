# No backlog: why a database's sales fell seconds behind

**Problem.** With both nodes on one idle disk, a database's p99 was 1.7 s while the pair was merely diverged, and 424 ms with a copy held ([Q99](bugs/Q99-sales-fall-seconds-behind.md)).
With one node in memory it was 5 to 25 ms, so the cause had to be in what the stores ask of the disk.

## The instruments

[A probe](../experiments/backlog-probe.patch) logs each second's operations by their purpose, the log's length, and each reason for "later".
But the machine was *busy*: its host took 20 to 35% of the time, and the disk made 14,000 random writes a second, where an idle one makes 70,000. No latency from it means much.

So the store also ran in **a model** with a clock of its own (`store/src/tests/peak.rs`). It has the benchmark's traffic, and a disk that serves one operation at a time, in 24 µs and 4.8 more for each block.
That is half of the idle disk, since two nodes share it. A durable write makes two trips. The model has no memo, link, fetch or event loop, and growing a file costs it nothing.
With no tuning it showed the same fault: 3.5 s while diverged, and 3.9 s with a copy held. *Slow* below is a disk that takes 1.3 times as long.

## The trace

Diverged, each node logs both sides' writes. With the reads, that takes about half of the model's disk on average, and 70% in the database's checkpoints. So whatever the sweep takes beyond its need comes out of the sales.

| Suspect | Found |
|---|---|
| **The sweep's depth** | It adds operations by [the quickest read of the last seconds](sweep-pace.md#a-distant-disk). Once the queue never empties, that read has stood in it too, so depth calls for more depth. In the model commits then took 30 to 40 ms, with no arrears at all |
| **The commits' own limit** | Four writes of 1 MiB are under way at most, and each makes two trips. Behind a queue of 15 ms that is 120 MB/s, of the 280 that were due. The rest piled up in the client |
| **The ration** | It began once the log held 34 s of load, dead or alive. On real daemons: with 4.1 GiB used, 1 GiB of that alive, and over 70 GB free. Sales then waited for 75 to 85% of the time, and the hurried sweep moved blocks that would soon have been overwritten |
| A dropped base | The pass that brings blocks home keeps the queue from emptying, and so starts the first cause in a level pair |
| Write amplification | A quarter of the blocks are moved. A later cursor moves fewer: 0.12 while diverged on the slow disk, where it was 0.22 |
| The log's growth | No write waited for zones in two real runs. But each `fallocate` of 32 MiB waits for the commits under way, and holds up the next: 20 to 137 ms on the busy disk |
| Checkpoints, slots and cells | No wait of over 20 ms for them in those runs, and no commit waited for the ring of echoes |
| Long turns | The store took 4 to 7% of the loop's time. Its longest slices, 20 to 46 ms on the busy machine, come with a visit's beginning or end |

The runaway depth was seen **only in the model.** On the busy disk some read was always quick, and the ration was the cause. Which of the two the idle machine had is not known.

## What each change gains

The model, with phases of 30 to 60 s and 80 GiB free. Each cell is p99 in ms: level after a cut; diverged; with a copy held. The letters are the probe's switches.

| | The disk | The slow disk |
|---|---|---|
| Before | 16.5; **3,517**; 3,877 | 2,274; **7,825**; 13,728 |
| The quickest read is forgotten only after one that found the disk idle (`i`) | 4.0; 60; 15 | |
| Depth goes by the blocks that must be moved, and not by all (`k`), alone | 3.3; 3,364; 4,058 | |
| **Both: the first commit** | 2.9; 11.3; 3.7 | 4.1; 296; 270 |
| With that, the log's length goes by those blocks too (`l`) | | 4.1; 17.0; 5.9 |
| **And so do the cursor's arrears (`b`): the second commit** | 2.9; **4.9**; 3.7 | 4.1; **17.0**; 5.9 |

The slowest write is now 10 ms, and 30 on the slow disk. No write is refused room, where that was so for 24 and 63 s.
`b` matters where the log's room is shorter. With 60 GiB free and two minutes diverged, the slow disk had 270 ms without it and 21 with it, both beside `z` below.
Even traffic has no overwrites, and gains by `i` alone: on a disk of 0.7 times, 7.5 ms while diverged, where it had 6,787.

**The price is space, while the disk is short of time.** The log's peak went from 3.7 to 4.9 GiB, and from 5.7 to 7.2 on the slow disk. It stays within a fifth of the free space, and comes back as before.
It may now hold three minutes of a database's load, where it held 45 s. Under a steady load, what the sweep owes is bounded as before, and so is the memory.

**On real daemons,** once, on the busy machine at a third of the rate: the fetch never ended, so both logs took both sides' writes for 110 s. The first write was rationed after 100 s of that, when the log had reached 9.5 GiB.
The earlier build ran at the full rate, so the two do not compare. Neither run reached the later phases.

## What lost

All on the slow disk while diverged, unless it says otherwise.

| Option | p99, ms | |
|---|---|---|
| No depth for latency at all (`q`), with `l` | 13.8 | The best here, but a distant disk needs that depth |
| The estimate cannot rise while the sweep is deep (`a`), with `k` and `l` | 1,207 | The commits' own queue had raised it before |
| The quickest read of a minute (`P`), with `k` and `l` | 16.8 | 2,439 once the divergence outlasts that, with 60 GiB free |
| Depth in proportion to the arrears (`r`), with `k` and `l` | 2,307 | It only starts the runaway later |
| The sweep yields while 256 blocks are unwritten (`y`), alone | 9,849 | On top of the chosen it took 4.9 ms to 4.4 on the other disk. A distant disk always has that many |
| A lap twice as long (`L`), with `k`, `l`, `r` and `P` | 268, against 15 | It moves 0.17 of the blocks in place of 0.23, but the log is fuller as the load doubles |
| Yielding to bursts until the log is short (`z`) | 21, against 161, with 60 GiB free | But 242 against 41 on the other disk with 25 GiB free. A ration is worse than a queue |

**A wrong guess:** that it was all the ration. The model's first stalls had none, and no arrears either.

## What stands in the way

- **The disk.** At 1.6 times, a checkpoint's commits alone need more than it has, and p99 is 408 ms while diverged.
- **Room.** A log of 5 GiB is too short for a diverged database: with 25 GiB free, p99 is 41 ms.
- **The sweep reads the log two blocks at a time,** since a visit's blocks lie all over it. To move only the older half of them should save about a third of the moves in the same room. That needs a visit with an older cut, and was not built.
- **Not measured:** the fetch and the rejoin, which the model lacks; and larger steps of the log's growth.
