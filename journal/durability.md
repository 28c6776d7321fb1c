# One type says when a write may be answered

## The problem

Fifteen files asked `Versions` about the memo, and a write's progress was four loose fields. The way from three syncs to one changes exactly those rules.

## The options

| | Outcome |
|---|---|
| A type that is told of each commit, and keeps its own copy of the last | That copy could fall out of step with the store |
| One that also owns the queue of writes | It would have to know of trials, retries and trims |
| **A view of the store's last durable commit and of the memo's saves, and a `Wait` in each write** | Chosen: `mirror/src/durability`. It cannot see `Versions`. The traces of 120 schedules are unchanged |

## What is to follow

[The leased stamp](leased-stamp.md) was built and taken out again. The rest is not built.

A trial of 74529b7, without any recovery, took a lone mirrored write from 1,123 µs to 776 with a leased stamp, and to 470 if the memo also carried the commit. The bare disk took 169.

**Two tips.** *Had* names the writes that this disk has made durable. It is saved before the reply, without waiting for the peer's disk. The watermark still means "both disks have it". It reaches the cache before the reply, and is synced within 100 ms.

- `Saving::name` gets a twin for *had*, which `complete` calls once the commit is durable here. `Wait` gets one more stage for that save.
- `may_answer` and `may_confirm` ask that the first save is durable, and the second written. `SaveMemo` says whether a sync may wait, and `Saver` then holds it back.
- At a start, a disk that lacks *had* is outdated.
- It should not land by itself. In the trial, letting the memo follow its own disk gave 0.97 of the time, which is noise, and two tips narrow R9. They pay only with what follows. With one tip, 19 of 98 simulated incidents failed.

**Carried commits.** A commit of up to four blocks goes to the memo's file as well, at the same moment, so a write has its save from when it is logged.

- Carry the bytes that the store hands out, so that either format of the store will do. Encrypt them with a key that is only on the data disk, with random nonces.
- Each save names the last durable commit, and carries all later ones. A start replays those onto the matching hash chain. Only a disk that lacks the named commit is outdated.
- A slot has 64 KiB, so larger commits, and any past a daily budget of bytes, take two syncs as now.
- The simulator's `try_rollback` must then accept a node that has the write in place of one that is outdated. It also needs the converse: both disks torn at one moment must never give an outdated node.
- Bugs to plant: a reply after only one of the two syncs, a replay onto another chain, and a carried commit that is dropped before the store's is durable.

**Also open:** the trailing memo as a setting, a warning for a slow memo's disk, the bytes a day that reach that disk, hashing each block once, `busy_poll` beside busy processes, and the backlog under a database's traffic.
