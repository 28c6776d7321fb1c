# T116: A start during read errors drops commits that no memo names

Status: open
Found by: fresh schedules with bad reads: seeds 17001203450435, 17001203450808 and 17001203451307, and with `--restores` 17001203460906 and 17001300002422. It has not been tried on real daemons.

## How it shows

Up to 16 blocks at the log's end cannot be read throughout a start, and can be read later. Then:

- a snapshot that was reported as taken is not on that disk;
- its replica lacks a write that the peer has acknowledged, which is then on one disk;
- the node turns outdated and a false loss is reported, since it had sent the peer a write that it has now dropped;
- or the next start calls the log damaged, for good. In that story the node had 11 changed blocks.

## Cause

[K19's fix](K19-an-unreadable-end-of-the-log-is-overwritten.md) lets a start write over an unreadable end if the memo names no write of the volume there. Such commits can hold more than that. The last case is a later head of the dropped chain, which was left in place and vouches for commits beyond the new end.

## What was tried

Refusing every start whose next head is unreadable, as 0.1.0 did. Three of four stories then passed with all 64 seeds, and the fourth failed with 1 for 11. That one was not traced. It was not kept, since it brings back [N310](N310-bad-sectors-under-the-next-commit.md): two lasting bad sectors there would stop every start.

Not tried: refusing only if more than the head is unreadable, or if the store has a replica; and zeroing every later head of a dropped chain.

## Tests

The stories `a-blind-start-drops-a-snapshot` and `a-blind-start-cuts-the-log-short`, with `known` lines. The second is long, so a change of timing may hide it.
