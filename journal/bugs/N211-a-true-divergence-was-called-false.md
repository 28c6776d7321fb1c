# N211: The oracle called a true divergence false

Status: not a bug
Found by: the simulator, in seed 91000342 `--swarm` at 74529b7.

## How it showed

Write 1 is in flight as a loses power, and only b has it. b is backed up. a then makes write 2 alone, the pair becomes level without write 1, and b is backed up again.
The first backup is put back, the pair diverges, and an operator chooses b, so both volumes have write 1 and lack write 2. Then the second backup is put back, and the pair diverges again. The oracle said that a had no write that b lacked, with 42 of 64 seeds.

## Why the nodes are right

It has write 1. A read was added before the last restore, and returned write 1 in all 42 runs.

- In one run a client has read that, and relies on it, since the operator chose this volume. If a followed b, that would be undone unasked.
- In the other nobody has read it. A read leaves nothing on any disk, so the nodes cannot tell the two apart.

Nor may b follow a unasked, since its volume has write 2, which was acknowledged.

## The oracle's mistake

It held that a write which both disks have settled is news to neither, unless both had gone back. But one disk's return and an operator's decision also settle it the other way. It now allows that, for the writes that were in flight on that disk only.

The story is `a-resolve-takes-up-a-write-that-had-given-way`. The two false divergences of [N74](N74-needless-refusals.md) still fail, as they must.
