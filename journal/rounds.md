# Rounds: one core at 15,000 writes a second

**Problem.** At 15,000 writes a second, a pair takes 2.5 cores, against a target of one. Each write has a turn and a send of its own, and each node makes about 1,400 commits and 1,100 saves a second.

Figures are the median (worst) of three alternating runs of [`turns.py`](../experiments/hops), on an idle 32-core AMD EPYC virtual machine. Both nodes share its disk, unless a row says otherwise.

## The roofline

A saturated pair's two loops take 26 µs for each write, which would be 0.4 cores. The rest is wake-ups and requests to the disk: about 1.15 ms for a commit and a save on both nodes. So one core pays for some 500 of those a second, which is one every 2 ms.

## The design

With 8 to 95 blocks under way, new writes stay in the queue until those are answered, or for 2 ms. They then cross the link together, and both nodes make one commit of them.
Unless there have been reads, the loop meanwhile sleeps deaf to its clients, and only the disk, the memo and the link wake it. It passed 5,000 simulated schedules in which a single write began a round.

I expected it to cost no latency. A write waits for the commit and the save before its own anyway, and a disk with half the requests should answer each sooner.

| `TVX` | At 15,000/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| | **No rounds** | 1.9 (2.1) | 4.7 (4.8) | 2.47 (2.48) |
| `g2000,d1` | Rounds of up to 2 ms | 2.9 (3.1) | 5.0 (5.1) | 1.43 (1.46) |
| `g2000,d1,W192` | Each in one send | 2.7 (3.1) | 5.1 (5.4) | 1.34 (1.38) |
| `g2000,d1,W192,L3` | From three writes on | 2.6 (3.4) | 4.6 (6.7) | 1.34 (1.36) |
| `g1000,d1,W192` | Of up to 1 ms | 2.3 (2.4) | 4.0 (4.0) | 1.63 (1.67) |
| `g2000,d1,W192,L0` | Of 2 ms, even if the last is answered sooner | 3.0 (3.0) | 4.7 (4.7) | 1.06 (1.07) |

| What the third row costs elsewhere | No rounds | Rounds |
|---|---|---|
| 15,000/s with b in memory: p50; p99, ms | 1.3 (1.3); 3.0 (3.2) | 2.0 (2.1); 4.1 (4.4) |
| 16 in flight, thousands a second | 10 (9) | 9 (8) |
| with b in memory | 14 (13) | 10 (10) |
| 48 in flight | 21 (20) | 16 (16) |
| 4 x 32, with b in memory | 68 (61) | 59 (58) |
| A database's pages: p50; p99, ms | 2.5 (2.8); 5.9 (9.6) | 2.8 (2.8); 5.1 (5.5) |
| its commits' p99 | 9.0 (13.1) | 8.3 (8.4) |
| its cores | 3.4 (3.4) | 3.0 (3.0) |

## The choice

**It is not in the product.** My guess was wrong: a round's steps then run one after another, where they used to overlap with those of the next. With a disk for each node, which is how a depot runs, every sale waits 55% longer to spare 0.7 cores a node.
Even the last row misses the target. Rounds may suit a machine with one core, where that was not measured. The code is `rounds.patch`.
