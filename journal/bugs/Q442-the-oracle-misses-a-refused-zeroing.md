# Q442: The oracle misses that a long zeroing is refused at once

Status: open, a mistake of the oracle
Found by: the simulator, in seed 6000000401528 `--lasting --with trims,impatience,snapshots`. 829a8b69 fails the same story.

## How it shows

A `NO_HOLE` zeroing of 281 blocks gets ENOSPC on a node whose disk has no room left. The oracle calls that error needless.

## Cause

Such a zeroing of over 1 MiB fails at once if it cannot fit, so that it does not fill the disk ([W10](W10-no-hole-reserves-nothing.md)). G54 allows that, also beside a peer that has room.
The oracle knows of a lack of room only from a disk's ENOSPC or from `DISK_FULL`, and this refusal has neither.

## What is left

The oracle was not widened. It would have to compare the length of such a request with the measurement that the node was given.

## Test

The story `a-long-zeroing-is-refused-at-once` lists the failure as known.

## An independent verdict

It is a false alarm. The oracle is unchanged.

- G54 lets such a zeroing fail with ENOSPC, and it really does not fit: a plain write of the same blocks fills that disk, and ends the mirroring.
- That write then succeeds through the peer, as a zeroing of under 1 MiB does. But G39 promises that only for a node that is already `failed`, and this one is `connected`.
- No snapshot goes, so [Q7](Q07-snapshots-given-up-in-vain.md)'s rule holds. By reading, `room_to_fill` counts what the snapshots hold as room, as O73 and Y119 demand. The story has no snapshot, so it does not test that.

A later excuse should count the snapshots as room too.
