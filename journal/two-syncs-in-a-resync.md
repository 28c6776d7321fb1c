# Two syncs in a resync: what stands in the way

## The problem

In a resync or a divergence a write waits for four syncs in a row, and in a level pair for two.

| | Where | What it is for |
|---|---|---|
| 1 | The source's commit | |
| 2 | The source's memo names that commit | No start of the source drops a write that the replica has ([T151](bugs/T151-a-dropped-write-was-sent.md)) |
| 3 | The target's commit | The write is on both disks. It is also the evidence that the source has had it |
| 4 | Both memos | No start of the target drops it, and the source's watermark has it |

With the write sent at once, which is unsafe, there are two. In a uniform resync with b in memory (`cycle --short --phase 1 --split 3`, median (worst) of three on an idle 32-core AMD EPYC virtual machine):

| µs | p50 | p99 |
|---|---|---|
| Connected | 2,432 (2,603) | 4,134 (4,234) |
| In the resync, with four syncs | 5,396 (5,441) | 16,995 (17,579) |
| With two | 2,962 (3,207) | 13,940 (14,900) |

So two syncs would take 45% off the median. Most of that tail has another cause.

**There are still four.** Every shorter way that was found breaks a promise, or needs a mechanism that was not built.

## Why two cannot keep the promises

Three things are promised.

- **A.** A power loss with a damaged last commit reports no loss of a write that was never answered.
- **B.** If the source's whole machine goes back to before an answered write, the next meeting reports that.
- **C.** A damaged block in a commit with answered writes costs only that block.

Take a write *w* whose data each node stores only once, in its log. The source is S, and the target T.

1. A start cannot tell a damaged last commit from a torn one, and must drop a torn one. So until a *later* sync on the same node names the commit, a power loss and one damaged block can leave that node's files as
   they were while the commit was being written.
2. For B, T must have something durable before the reply that makes the next meeting report S, if S then lacks *w*. S's own files cannot have it, since they go back. Call it E.
3. Suppose that E can be durable before S has named its commit. In one run S loses power just then, with a damaged block, and *w* is not answered. In another, *w* is answered, the link is cut, and S goes back to the moment
   in which that commit was half written. By 1, both leave the same files on both nodes. A forbids a report, and B demands it.
4. So S's commit, its naming and E follow each other, and all come before the reply. That is three syncs.

A level pair escapes step 3, since T's *volume* has *w*. It leads at the next meeting, and S catches up, so neither run loses anything or needs a report. A replica cannot be the source for its own source.

Today E is T's commit. By 1 and C that must be named too, which is the fourth.

## The ways round it

| | Syncs | Why not |
|---|---|---|
| Send at once | 2 | Any power loss of the source leaves the replica ahead. It becomes a copy, a loss is reported, and the resync starts again |
| Send once the commit is written, beside the memo's save | 3 | That is T151 again |
| Reply once T's commit is written | 3 | It breaks C for the replica. If S's disk then dies too, the other writes of that commit are gone |
| Each memo carries its commit, as for a lone write | 2 | Safe, since the data is then stored twice and step 1 fails. But it holds only for commits of up to 32 KiB, and within the memo's daily budget, so a peak gains nothing. Not built |
| T commits at once, E is its memo, and a meeting takes back the writes of the replica that lack E | 3 | Safe by the argument above, and the least that it allows. It needs a tail for the replica in the store, E in the memo, a way round a late memo, and a second way for 0.3.0. Not built |
| The same, and S takes *w* back from the replica | 2 | It is what a level pair does. S may have written alone meanwhile, so it needs a verdict between a volume and its own replica. Not designed |

The planted bugs `replica-runs-ahead` and `replica-hears-before-the-memo` are the first two rows, and `confirmed-before-memo` includes the third.
Random schedules find the first at seed 35, as a false report of a loss. They miss the second, and so did T151's own test, in which the memo has time to catch up.
`a_replica_gets_no_write_that_a_start_of_its_source_may_drop` now finds it, as a needless copy. The third row was not tried by itself, and the argument above is only reasoned.
