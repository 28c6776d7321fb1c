# W10: `NO_HOLE` succeeds for more than the disk holds

Status: fixed

## How it showed

A client provisioned 1,500 MiB on a disk of 1 GiB, and its write failed at 926 MiB.

## Cause

The flag was dropped, since a store that never writes in place was thought to have no use for room under a block. But an overwrite frees as much as it takes, so that room counts.

## Fix

Such zeros are stored as data, 1 MiB at a time (`clients/allocation.rs`). Plain writes were tried first, and reserved nothing, since a written block of zeros becomes a hole. So they are a kind of write of their own, and a resync keeps what its source has allocated.
The daemon refuses at once what cannot fit, and the flag together with `FAST_ZERO`.
A set of reserved blocks would spare the writing, but needs a step of the format, a way through each resync, and a look at each write. To refuse the flag would break `qemu-io`'s `write -z` and `nbdcopy --allocated`.
The first fix missed one way: a write that is applied again after a cut keeps its edges and what has been written over it, and kept allocated zeros became a hole. The simulator found that in 18 of 1,000 schedules, once it sent such zeros. `Span::keeping` now keeps their space too. So does a follower that is behind, which takes those edges from its leader's change (1 in 16,000).

## Tests

The first three in `holes.rs`, the schedules from `TRIM_SEEDS` on, and the three stories `a-second-try-keeps-*`.

## Cost

Such zeros take the time and the room of data. An overwrite still needs its own size free for a moment, and for longer while a copy or a backup keeps the old block.
