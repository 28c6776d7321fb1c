# N81: The oracle missed an `accept` whose disk came back in the same turn

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A node was outdated, though nobody had replaced a disk (seed 57036568).

## Cause

An operator had given up its hung disk with `accept`, while it said `failed`. The disk came back in the same turn, so the oracle never saw the node both failed and obeying. The outcome is that of a disk which comes back a moment later.

## The changed test

The oracle also counts a disk as given up if the node said `failed` just before the turn in which it obeyed.

## Tests

The story `a-disk-comes-back-as-it-is-given-up` failed with the old oracle, and passes now.
