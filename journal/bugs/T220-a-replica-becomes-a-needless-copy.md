# T220: After a resync that is cut short again and again, a replica becomes a needless copy

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: the simulator, in seed 8000420002114. 8f0492bf does the same.

## How it shows

A link is reset during a resync, which leaves the follower with a replica. Both nodes then lose power several times, while the leader writes on alone. At the next meeting the follower makes its replica a copy, although the pair has not diverged. Nothing is lost, and an operator releases the copy.

## Cause

Not established, and no fix was tried. The run's nodes remember only 8 generations, and its story passes with the default, so the leader has probably forgotten the generations of the replica's writes.

## Why the checks missed it

Its story fails with only 1 of 64 seeds.

## Test

The story `a-replica-becomes-a-needless-copy` has a `known` line.
