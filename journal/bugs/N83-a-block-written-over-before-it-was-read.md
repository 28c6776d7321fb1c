# N83: The oracle wanted a block that was written over before its read error passed

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A copy of writes in flight had a block that could not be read, though every read error had passed (seeds 46014000 `--holds` and 69034647).

## Cause

The leader could not read a write in flight, so the peer's replica got a hole. A client then wrote over that block on the leader, and the replica's writes in flight became a copy. In one run the unanswered write held one value, and in the other another. No disk has it any more, so the read must fail.

## The changed test

A read error that has passed still excuses that block in a copy of writes in flight, if it met a write in doubt, the block has a later write, and the copy is listed with lost blocks. It excuses nothing in a volume or an ordinary copy.

## Tests

The story `unavailable-without-need` failed with the old oracle, and passes now.
