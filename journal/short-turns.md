# Short turns: what a write waits for beside a resync

**Problem.** p99 beside a resync and after `resolve` was at or over twice the connected one. The saturated rate seemed to have
fallen by 8% since b82a654. One write in flight was 1.4 times QEMU's rate, and slower through b.

**One change was kept, and it is a small one. The tail's targets are still borderline.** All figures: a real pair on one disk
of an idle 32-core AMD EPYC virtual machine, variants in turn, median (worst) of six unless it says otherwise. Runs of one
variant differ by up to 30%. The code is in [experiments/short-turns](../experiments/short-turns).

## What a trace of every turn and disk operation showed

- **The skewed resync's tail is not its first moments.** In three traces its first twelfth had a p99 of 2.3 to 2.6 ms, and the middle 2.6 to 4.3.
- **The source's loop is about 90% busy**, and a write waits for a turn at every step. A sync that takes 140 us connected takes 230 to 390.
  In most runs the pacer's window was not the limit for a third of the time or more: one batch a turn was.
- **No one cost stands out.** The source spends 29% of its time in `tcp_sendmsg` (33% connected), 15% starting
  disk operations, 9% on the cipher, 5% on its own copies and 7% on lookups. The target spends 13% on sets, 9% on copies and 9% on the cipher.
- Up to about one sync a second takes 3 to 6 ms. A trace of the scheduler showed its worker woken behind the *other* node's loop, or the load.
- `resolve` has bursts of turns of 0.6 to 1.8 ms: at its start, and again halfway, probably when the volume is level and its last whole image goes.
- **The 15,900 bytes a write after `resolve`** are the usual 9,000 and the replica of the copy, which that node writes meanwhile.

## Kept: the disk is looked at between the steps of a turn

A written commit's sync used to wait for the rest of that turn and most of the next. The loop now looks four times a turn, and
starts the sync at once (`Node::start_sync`). That closes no batch, so what survives a crash together is as it was.

| Writes/s; the last column had `pacer.patch` too | b82a654 | Before | After |
|---|---|---|---|
| 4 x 32, through a | 78,800 (75,200) | 82,400 (70,300) | 86,400 (76,500) |
| through b | 76,300 (73,900) | 78,000 (72,600) | 84,000 (77,700) |
| separated | 104,600 (100,400) | 111,000 (98,700) | 120,600 (117,000) |
| One in flight, through a | 2,470 (2,160) | 2,420 (2,240) | 2,410 (2,280) |
| through b | 2,440 (2,140) | 2,370 (2,070) | 2,260 (2,130) |

The ranges overlap, but it won 15 of those 18 saturated pairs, and 8 of 12 in an earlier series (77,300 against 83,800 through a).
Together with yielding and smaller slices, it took a shortened uniform resync from a p99 of 3.4 (4.9) ms in 3.4 (4.1) s to 2.8 (3.1) in
2.6 (3.9). Neither of those two gained anything by itself.

In the real uniform cycle, three runs each and with `pacer.patch`, p99 went from 3.0, 3.6 and 2.8 ms to 2.9, 2.8 and 6.0, and the time to
level from 0.29, 0.23 and 0.19 of the split to 0.23, 0.18 and 0.67. In that last run the host held the CPUs for 23 s. After `resolve`, nothing changed.

## Not kept

In the shortened cycle, which makes its split's writes in a burst:

| | p99, ms: without; with | Resync, s |
|---|---|---|
| Yielding the core after every turn | 3.1; 3.1 | 2.7; 2.9 |
| Telling the peer what is durable in mid-turn too | 3.1; 3.2 | 2.7; 3.4 |
| The target writes resync data ahead of its commit | 3.1; 3.2 | 2.7; 3.1 |
| A second commit overlaps from 4 of the clients' blocks, not 32 | 3.1; 3.2 | 2.7; 3.0 |
| Slices of planning, surveying, sorting and sweeping, 4 to 16 times smaller, with the second probe: after `resolve` | 3.8 (6.7); 3.6 (4.4) | 5.2; 6.0 |
| Skewed: clients may be slowed by 70%, not 100. Not tried on uniform, which has no time to spare | 3.4 (4.2); 2.9 (3.7) | 1.3; 1.2 |
| Skewed: `pacer.patch` | 3.7 (4.6); 3.2 (3.9) | 1.5; 1.4 |

`pacer.patch` mends two real blind spots. The second node times a write only from when it has its number, and the first probe, which
sets the pace for a second, can be three times too slow. **But the real skewed cycle showed no gain**: p99 3.5 (3.9) ms
before and 3.5 (4.8, the disturbed run) after, and level in 0.10 of the split against 0.13.

## Wrong guesses

- **That holding writes until their sync cost 8%.** With that switched off, the pair did 76,600 (62,200) writes/s against 77,300 (67,700),
  and separated 98,000 against 110,000. Nor did the loss itself show again: see b82a654 above. `io.rs` is as it was.
- **That a write through b makes a needless trip.** By reading, it has two hops and a commit either way. Through a, one
  node's commit hides behind the other's; through b, both end at about the same time, and the write waits for the slower. No cure for one write in flight was built.
