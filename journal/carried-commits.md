# A sale waits for the disk once

Since [K1](bugs/K01-a-rollback-hides-the-last-sale.md), all this holds only for lone writes.

## The problem

Each reply waited for the data's sync, then for the peer's, and then for the memo's and its stamp's. With one write in flight that took 10.8 times the bare disk's durable write (B), and 8 times when separated.
The memo came last because a save that is ahead of the data makes a power loss look like a rollback.

## The options

A probe timed these with one write in flight, in µs. Data alone took 314.

| | Time | Outcome |
|---|---|---|
| Data, memo, stamp | 824 | What 0.1.0 does |
| Data, memo | 584 | What is left when nothing is carried |
| The memo names the write beside the data's sync | | Impossible. In one run the power fails with only the memo durable, and in another the write is acknowledged and rolled back. The first must serve, and the second must not serve old data |
| Nobody waits for the memo | 319 | A rollback after a crash is missed. Built as `trailing_memo`, and off |
| **The memo carries the commit** | 382 | Chosen. Only the new bytes suit both of those runs |

## The design

**What is carried** is what the store hands out: slots, data and frame. It goes back only where the chain ends at its very start, so the result is a disk on which those writes had finished. A stopped node's commands read through the same blocks, and write nothing.

**Two tips.** The save that a reply waits for cannot know of the peer's disk. So it says only that this disk has *had* the write, and the watermark follows with the next save, or after 20 ms.

- A lone write that was had counts as acknowledged after a crash.
- A mirrored one is *unsure*. A disk without it is outdated. To call it lost would raise a false alarm whenever a disk dies under load, so the next meeting keeps only what the peer has had too. That costs one more hello.
- Before the switch, the follower's memo names nothing of the replica, so it could not show that. Those writes still wait for the watermark.

**A save only spares a wait.** Any note of the memo, cut or failed disk forgets what saves have covered, and those writes wait for the watermark as before. So no switch or renumbering needed a rule of its own. The price is two syncs for a commit with a note: about one a second, and a separated node's first write to a new block after a lull.

**A disk that has gone** may lack a commit that only the memo got, and that nobody was told of. Its loss would then outlast its return. So the memo keeps that commit while the node is outdated or has a loss, and `attach` puts it back too.

**Encryption.** The key is a note in the store, and is durable before anything is carried. At the budget's 73 million commits a day, random 96-bit nonces would pass AES-GCM's limit of 2^32 in two months. So 128 random bits derive a key for each commit.

**The budget** comes three quarters evenly, and a quarter can be saved up, so no day exceeds it. A start has 1%, about 700,000 lone writes, so each restart can add that much. It counts the pages that carrying adds.

## What it costs

If a node crashes within 20 ms of a mirrored sale, and its peer's *whole machine* goes back to just before that sale, the sale passes for a write in flight. It is kept in a copy if it must give way. The other run is a crash before the peer had the write, and only a second sync could tell the two apart.

If the first node's data disk has gone as well, that sale is nowhere. At first nothing reported it, which a review found. It is now a possible loss whenever the peer has been down since the two last met, and so also in the other run.

The plan was to put the watermark into the machine's cache before the reply, so that only a power loss would count. That was not built: it is a thread's round trip in each write, or a file in memory that each start must merge.

## What each change gains

One write in flight, both nodes on one disk of an idle 32-core machine, with the stamp still synced in each save. Medians in µs of three alternating runs, with the worst. B was 130 to 177.

| | Connected | Through the follower | Separated |
|---|---|---|---|
| Before | 1,574 (1,629) | 1,698 (1,945) | 1,139 (1,229) |
| Two tips: the memo follows its own disk | 1,434 (1,490) | 1,595 (1,611) | 1,143 (1,159) |
| That, and carrying | 1,160 (1,171) | 1,133 (1,298) | 876 (903) |

Two tips alone are within the noise, as the trial had found.

## How it was checked

- 30,000 fresh schedules of all six kinds showed nothing grave. Their two lesser failures also show without this change.
- Six planted bugs were each found within 600 schedules of a kind: a reply before the data's sync, one before the memo's, a commit put back on another chain, one dropped early, one carried past a gap, and an unsure write that is not required.
- The drill's `power-between-syncs` broke no promise in 24 rounds with 39 power losses, and four commits were put back.
- An independent check then found [N232](bugs/N232-a-stopped-export-lacks-a-sale.md).
- No random schedule has a trailing memo. One simulated incident does.
