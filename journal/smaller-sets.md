# Smaller sets

**Problem.** A diverged node should need 400 MiB in all, at 18 million scattered changed blocks a side. Its sets alone took up to 634.
There are nine: both `Changed`, `Unsent`, `Missing`, `Unknown`, the replica's `own`, and the sender's `claimed` and two `unsorted`.
Several hold nearly the same blocks, but a clone became a full copy after a second of writes. And a list that grows by doubling held 18 million blocks in 64 MiB, where 35 would do.

**Method.** [`experiments/set-memory/run`](../experiments/set-memory/run) takes the store's own `Contents` through a divergence, with stand-ins for the last four sets. It is no daemon.
It counts bytes on the heap for 16 chunks and scales them to 1,024, so the allocator's waste is left out, and the search for a chunk is too cheap. It never clears `Unsent` or drains `unsorted`, as a node does.
Callgrind counts the instructions, since the machine was overloaded. Each side writes 15,000 uniform blocks a second.

## The changes

1. **Twins are edited once.** A lone write joins `Changed` and `Unsent`, and any write leaves `Missing` and `Unknown`. A chunk that the two share stays shared.
2. **Twins find each other.** After an `Edit`, each chunk that it touched is compared with the twin's. The peer's marks and a dump both arrive that way.
3. **An intersection shares a chunk that it takes whole.** The urgent part of a claim is as a rule all of `Changed`.
4. **A chunk is a base and a patch.** Single blocks go to the patch. It is settled into a base of exact size at a sixteenth of that, or at a quarter while the base is shared.

Each column adds one change to those on its left, so the step between columns is that change's gain. MiB:

| 18 million a side | Before | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Apart | 128 | 64 | 64 | 64 | **35** |
| The peer's marks heard | 300 | 236 | 167 | 167 | **140** |
| Its claim heard | 471 | 407 | 338 | 304 | **243** |
| A minute of writes | 510 | 515 | 446 | 411 | **255** |
| Half fetched | 570 | 574 | 506 | 471 | **257** |
| Ten minutes more | 634 | 638 | 570 | 535 | **358** |
| Restarted, with no claim | 280 | 280 | 246 | 246 | **247** |
| A minute after that | 456 | 456 | 422 | 422 | **261** |
| **300 million a side** | | | | | |
| Apart | 258 | 129 | 129 | 129 | **130** |
| Ten minutes more | 1,160 | 1,160 | 1,031 | 902 | **791** |
| Restarted | 774 | 774 | 645 | 645 | **645** |

## What they cost

Instructions in the sets, at 18 million. The last column has the cheaper form of 1, described below.

| | Before | 1 | 2 | 3 | 4 | In the end |
|---|---|---|---|---|---|---|
| A lone write | 1,166 | 2,043 | 1,994 | 1,994 | 2,058 | 1,800 |
| A diverged write, over ten minutes | 1,692 | 1,705 | 1,692 | 1,692 | 2,961 | 2,794 |
| A fetched block | 2,115 | 2,830 | 2,998 | 2,998 | 3,364 | 3,026 |
| A lookup | 263 | 263 | 265 | 265 | 290 | 287 |
| **Thousands for each chunk** | | | | | | |
| Sending and hearing marks | 2,559 | 2,559 | 3,368 | 3,368 | 5,697 | 5,697 |
| Hearing one second's marks more | 818 | 818 | 1,635 | 1,635 | 53 | 53 |
| Sending and hearing a claim | 2,782 | 2,783 | 2,783 | 2,787 | 4,517 | 4,517 |
| A dump and a restart | 4,700 | 4,699 | 5,097 | 5,094 | 8,496 | 8,496 |
| The union of two large sets | 1,502 | 1,502 | 1,502 | 1,502 | 2,702 | 2,702 |
| Their intersection | 707 | 707 | 708 | 708 | 1,731 | 1,731 |

A connected write marks nothing. A settling walks one chunk, and a countdown in each chunk keeps those apart even when all bases cease to be shared at once, as at the end of a dump.

**Work on two whole large sets is slower**, since a patch is merged first. In CPU time, scaled from 64 chunks, three runs each on the overloaded machine:
a union took 518 to 648 ms and now takes 592 to 793; an intersection 342 to 366, and now 445 to 562. Marks, claims, dumps and merges go in slices, and a preview has its own thread.
But some turns do such work whole, and were too long already: `extend_replica_to_merge` on a replica that still misses much, `MarkDifferences` onto marks that were not cleared, and comparing marks that prove nothing.

## Real daemons

`twinvol-bench switch --cases merge --rate 2000 --after 5`, with dev builds on tmpfs, old and new side by side, twice. Its replicas are whole, so it has no large `Missing` or claim.
At 15,000 writes/s the old build filled its 16 GiB before the resync ended, and the new one was not tried.

| | Peak RSS, MiB | Longest wait at the meeting, ms | while preparing | at the switch | The merge, s |
|---|---|---|---|---|---|
| Before | 1,528; 1,525 | 358; 361 | 928; 197 | 25; 43 | 17.5; 18.7 |
| After | 1,405; 1,401 | 1,600; 450 | 1,306; 262 | 43; 26 | 23.4; 21.1 |

The load was about 70 on 32 cores, and writes waited up to 551 ms even while apart. Still, the meeting and the merge were slower in both runs. That needs timing on a quiet machine.

## What failed

- **1 alone gains nothing once the nodes have met,** because each twin is then built by its own record. It needs 2.
- Editing once was expected to be cheaper than editing twice. Taking the second set and its chunk out of their maps cost more than the edit that it saved. A stand-in now keeps the place, which saves 260 instructions.
- 2 doubled the cost of a few scattered marks, by comparing whole chunks. With 4, twins share a base, and only their patches are compared.
- Roaring's `==` compares bitmaps a bit at a time, so equality is a length and `is_subset`. It cannot trim a list either, and an exact copy doubles at its next insertion. That is why even a base that nobody shares gets a patch.

## What is left

[comparing](comparing.md), [long-meeting](long-meeting.md) and [parked-sets](parked-sets.md) took up most of these.

- The target is not met: 358 MiB leaves too little for the rest of a node. Deleting `own`, and claiming a window at a time, would remove four of the nine sets.
- A write of more than 16 blocks edits the base, and so copies a shared one, as every write did before. Twins stay shared even then.
- A restart shares only chunks that are equal, not those that nearly are.
- At 300 million each distinct set is a plain bitmap of 128 MiB. Only fewer sets help there, or parking them on disk.
- The long turns above need slices.

## On a quiet machine

`twinvol-bench switch --cases merge --rate 2000 --after 2`, with release builds, alternately. All three runs:

| | Peak RSS, MiB | Longest wait at the meeting, ms | at the switch | The merge, s |
|---|---|---|---|---|
| Before, a671c2b2 | 1,487; 1,485; 1,487 | 63; 166; 142 | 16; 18; 18 | 10.5; 10.4; 12.4 |
| After, 218fb709 | 1,373; 1,371; 1,369 | 210; 310; 44 | 17; 15; 17 | 10.0; 10.1; 11.4 |

The merge is no slower. The wait at the meeting may be longer, and three runs cannot say.
