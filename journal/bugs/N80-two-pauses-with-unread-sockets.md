# N80: The oracle dated a write from the second of two pauses

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A write that was sent during a pause failed as `Overtaken`, for a block that the peer had written alone during the pause before (seed 42803724 `--swarm`).

## Cause

The node had not read its sockets between the two pauses. In one run the write was sent during the first, before the peer's, and in the other during the second. The socket holds the same, and in the first run the write must not land.

## The changed test

For excuse 14b, a pause that begins before the sockets have been read continues the last one.

## Tests

The story `two-pauses-with-unread-sockets` failed with the old oracle, and passes now.
