# N77: A holder is fenced at the next restart, for a guest's write from before its format

Status: fixed
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A node whose disk was out wrote through its peer, in the same turn in which a client of that peer made the volume exclusive. That client went on writing, and was fenced when its node next started (seeds 58016825 and 58026037 `--holds`).

## Cause

The hold was saved with the format, before the cache had taken in that turn's writes. After a restart, the guest's write seemed to have come after the format.

## Fix

The hold is saved again at the end of that turn, in the same commit.

## Tests

The story `a-guest-writes-just-before-the-format`, which fails without the fix.

## Cost

None.
