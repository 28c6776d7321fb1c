# One type says when a write may be answered

## The problem

Fifteen files asked `Versions` about the memo, and a write's progress was four loose fields. The way from three syncs to one changes exactly those rules.

## The options

| | Outcome |
|---|---|
| A type that is told of each commit, and keeps its own copy of the last | That copy could fall out of step with the store |
| One that also owns the queue of writes | It would have to know of trials, retries and trims |
| **A view of the store's last durable commit and of the memo's saves, and a `Wait` in each write** | Chosen: `mirror/src/durability`. It cannot see `Versions`. The traces of 120 schedules are unchanged |

## What followed

[The leased stamp](leased-stamp.md) and [carried commits](carried-commits.md). The second needed no new stage in `Wait`: it only changes which save a write waits for.
