# Early writes: three syncs in a resync, and why not two

## The problem

In a resync or a divergence a write waited for four syncs in a row, and in a level pair for two. Each also waits for the one under way, so a
diverged pair with nothing to fetch missed the target of 5 ms.

| | Where | What it is for |
|---|---|---|
| 1 | The source's commit | |
| 2 | The source's memo *names* that commit | No start of the source drops a write that the replica has ([T151](bugs/T151-a-dropped-write-was-sent.md)) |
| 3 | The target's commit | The write is on both disks. It was also the evidence that the source has had it |
| 4 | Both memos | No start of the target drops it, and the source's watermark has it |

## Why two cannot keep the promises

- **A.** A power loss with a damaged last commit reports no loss, and makes no copy, for a write that was never answered.
- **B.** If the source's whole machine goes back to before an answered write, the next meeting reports that, and the write is kept.
- **C.** A damaged block in a commit with answered writes costs only that block.

Take a write *w* whose data each node stores once. The source is S, and the target T.

1. A start cannot tell a damaged last commit from a torn one, and must drop a torn one. So until a *later* sync on the same node names the commit, a power loss and damage can leave that node's files as
   they were while the commit was being written.
2. For B, T must have something durable before the reply that makes the next meeting report S, if S then lacks *w*. Call it E.
3. Suppose that E can be durable before S has named its commit. In one run S loses power just then, with damage, and *w* is not answered. In another, *w* is answered, the link is cut, and S goes back to the moment
   in which that commit was half written. By 1, both leave the same files on both nodes. A forbids a report, and B demands it.
4. So S's commit, its naming and E follow each other, and all come before the reply. That is three syncs.

A level pair escapes step 3, since T's *volume* has *w*, and S catches up. That way out is closed here. S serves as soon as it starts, so it may have shown the older block and sold on top of it.
To take *w* from the replica then would put a stale write into a live database.

## The design

T's commit runs beside S's, and E is T's save of its memo. That save also names T's commit, so C holds with no further sync.

```text
S   commit ──► save names it ──► Committed ─┐   save, with the watermark ─┐
      │                                     ▼                             ├──► reply
T     └──► commit ─────────────────────► save says that ──► FollowerNoted ┘
```

S's two saves are one if T's commit ends first. Until T hears `Committed`, *w* is *early*.

**The argument is that T with early writes acts like the old T that has not received them.** The old protocol allowed any delay on the link, so every promise carries over if these hold.

| Rule | Where |
|---|---|
| T confirms no early write, so none has been answered | `feed/early.rs` |
| T knows after any crash which writes are early. Its store lists them in the commit that holds them, and its memo has the last that was named | `log/early.rs`, `versions/early.rs` |
| A late memo is replaced by a commit. A lost or old one leaves no write early, which errs towards a report | `feed/early.rs`, `recover_early` |
| Nothing follows an early write but others: no write through T, no branch, decision or switch | `awaits_naming` |
| It is no evidence against S's machine, and T does not watch it | `Unnamed`, `is_untold` |
| If S lacks it and is not outdated, the meeting undoes it. S sends those blocks, and one commit exchanges them | `meeting/early.rs` |
| Otherwise it stays, as a write in flight that has taken effect. A promotion puts it in doubt, as on a level follower | `switch_to_replica` |

At most 4 MiB are early, so a large write waits as before. So does a feed's first, since T's memo must speak of that feed before its silence means anything.

The note and the memo's last field are written only once a peer has sent an early write. An earlier build of format 8 passes over both, and takes every write of the replica for evidence.
Going back to one between such a power loss and the next meeting gave a false report, and in a divergence errors until `resolve`, but lost no write. 0.3.0 cannot open format 8.

## What it gains

[Switches](../experiments/syncs-in-a-row.patch) in one build, from before the meeting sent blocks: `--fresh --dir-b /dev/shm cycle --traffic database --phase 2 --split 2`, in turns on an idle 32-core AMD EPYC virtual machine.
The figures are the pages' p50 / p99 in ms, each the median of three runs, with the worst p99. Node b has no disk to wait for, so these runs spare a only one of its three syncs.

| | Connected | Resync | Fetching the replicas | Diverged |
|---|---|---|---|---|
| Four syncs | 1.7 / 3.3 (5.6) | 3.2 / 5.8 (6.3) | 5.6 / 10.8 (390) | 4.7 / 7.2 (194) |
| **Three** | 1.8 / 3.1 (6.8) | 2.5 / 7.3 (9.3) | 4.2 / 8.1 (9.1) | 3.0 / 5.1 (6.2) |
| Two, which breaks A: `Committed` does not wait | 1.8 / 3.1 (5.0) | 2.2 / 4.8 (5.4) | 3.3 / 6.8 (7.7) | 2.5 / 4.4 (4.9) |
| Three, and a second commit overlaps from 4 blocks on, not 32 | 1.9 / 3.7 (3.9) | 2.7 / 5.4 (5.6) | 4.2 / 8.0 (9.3) | 3.3 / 6.2 (6.3) |
| Three, and two saves overlap | 1.6 / 2.9 (2.9) | 2.4 / 4.1 (5.1) | 4.0 / 9.0 (9.0) | 3.2 / 6.8 (7.5) |
| Three, and both | 1.8 / 3.5 (3.5) | 2.5 / 6.1 (6.9) | 4.1 / 8.4 (9.3) | 3.0 / 5.2 (5.8) |

The two huge figures are one run, in which the whole fetch and divergence had a backlog. The resync lasts under a second, so its p99 is mostly chance: it runs from 4.1 to 7.3 among variants with one median.

## The wait for the sync before

A write waits for about 1.5 commits and 1.4 saves, since each runs back to back. **Overlap does not shorten that.** The disk serves its requests in order, and a flush waits for all before it. So a second commit or save
only moves the wait from the node's queue into the disk's. In a level pair whose peer is the quicker, a save already begins as its commit ends: a trace showed 2,194 commits and 2,026 saves a second,
and under 100 µs of waiting for the save before. In a divergence a save takes as long as a commit, and that wait was about 500 µs. Both traces were made on a busy machine.

So what is left is the length of a commit and a save, and the loops' work. A pair with a real disk on each side was not timed.

| Not built | Why |
|---|---|
| Each node saves without waiting for the other's commit | Its watermark would have a write that the peer may lack. That is [K1](bugs/K01-a-rollback-hides-the-last-sale.md) or a false loss |
| Commits and saves in strict rounds | [Tried](rounds.md): 55% slower |
| Each memo carries its commit | It makes two syncs safe, but only up to 32 KiB. A database's commit at the peak has about 60 |
| T keeps early writes apart from the replica | S's watermark may have them, so the meeting would still have to decide. And each write would need three records |
| Early writes through the node that is behind | They go into its volume too. They still take four syncs, and hold up the source's writes behind them |

## Wrong guesses

- **That the lost writes' blocks could simply be fetched again.** Until then the replica was not whole, and an answered write was on one disk only. A check on real daemons showed that, with a paused fetch and a dead disk.
- **That `sent` could hold E,** which would have spared the memo a field. T would then seem to know writes that hide a restore of T itself.
- **That the random schedules would cover it.** In 1,200 of them no write was taken back. `--with early-writes` does that in about every other, and found a false loss:
  T watched a partial replica's early write, and S had promoted a copy.

## How it was checked

- 2,400 schedules of all six kinds with `--with trims,early-writes`, after 3,500 on the first design, 2,100 with other extras, and the incidents in `early.rs`.
- Eleven planted bugs, which the incidents find. A twelfth let other messages follow an early write, and nothing found it, nor did 600 schedules.
  By reading, the source itself holds back each message that could do harm. So that rule stays as a second guard, and the bug was taken out.
- An independent check with real daemons: 34 aimed cases, and 42 random rounds with 248 power losses and about 90 take-backs. It found only the first wrong guess.
