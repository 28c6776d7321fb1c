# N84: The oracle began a grace period anew for a connection that was never let in

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A holder that was away was fenced when another client of its node wrote (seed 58004886 `--holds`).

## Cause

Its grace period was over. A connection of its own had come and gone meanwhile, before the node had let it in. The guarantees count the period from the loss of a connection that held, so the fence is as promised.

## The changed test

Such a connection may or may not begin the period anew. A fence is let pass once the period is over by the earlier count.

## Tests

The story `an-opening-that-goes-at-once` failed with the old oracle, and passes now.
