# N189: A loss is reported and ends unasked, after a release and two restores

Status: fixed
Found by: the simulator, in neighbour 88084274 of a story, at 163add2. It fails at 6e431fa too.

## How it shows

Node a loses a `resolve`, and its copy is released. Its data disk is restored to before the `resolve`, and then its whole machine to before the release. Node b reports a loss of a's, and drops it within milliseconds, although nobody has accepted it.

## Cause

A restored node that heard of an old release gave its writes up again, and that passed for an `accept`. Only the writes of a released copy could end so.

## Fix

The news of a release gives up nothing. It only ends a watch that is older.

## Tests

The story `a-loss-ends-unasked-after-a-release-and-two-restores` failed with 20 of 64 seeds. Failures among 2,000 of its neighbours fell from 19 to 0.
