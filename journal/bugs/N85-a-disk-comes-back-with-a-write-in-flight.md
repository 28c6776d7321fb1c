# N85: The oracle took a holder to know a write that its volume never had

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A holder was fenced when its node started on a restored disk (seed 57004920 `--holds`).

## Cause

That disk had an unanswered write of the peer's, which the volume had lacked when the holder opened it. So the fence is needed. The oracle took the holder to know all that its volume might have had.

## The changed test

For excuse 16, a holder need not know the peer's unanswered writes on a disk that was aside when it opened, and that its own node has since been given.

## Tests

The story `loses-the-hold-without-need` failed with the old oracle, and passes now.
