# N79: The oracle did not know that a hung memo makes a guest's write late

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A write through the peer failed as `Overtaken` (seeds 59006653 and 69045574 `--swarm`).

## Cause

It had waited for the memo for over half the link timeout, and the peer's clients had written its block alone meanwhile. The guarantees demand that refusal, under Disks. In one run its client still waits, and in the other it has given up and made the newer write through the peer. The node sees the same, and in the second run the old write must not land.

## The changed test

Excuse 14b also holds for a node that serves through its peer, if its memo has been out for that long. The peer must still have written that block.

## Tests

The story `a-write-behind-a-hung-memo-is-late` failed with the old oracle, and passes now.
