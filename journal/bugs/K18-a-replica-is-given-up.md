# K18 and K37: What giving up a replica costs

Status: fixed
Found by: a review of [N113](N113-a-flapping-link-keeps-a-full-disks-replica.md)'s costs.

## How it showed

A full disk drops its replica once the peer has read those blocks on its own disk. That reading could span any number of breaks, and a block that rotted meanwhile was lost (K18). Sales fail while it lasts (K37).

## Cause

The replica went as a whole, however little room a sale needed. So all of it had to be read first, and the start of that reading was old by its end.

## Fix

It goes a slice at a time, each as soon as the peer has read it, and is then missing like a block that never arrived. No reading is carried over a break any more. Old blocks that this node has overwritten go first, and the peer's sales last.
Nothing can go in a cut, so enough goes to keep the `reserve` free. With real processes and a replica of 800 MiB, each 50 MiB of sales cost 50 MiB of it, and the slowest write took 1 s.

| Tried before | How it failed |
|---|---|
| Limit the breaks to ten minutes in all | A block could still rot in those |
| Read ahead of the need | It [lost a sale](T130-a-replica-goes-on-an-old-reading.md) |

## What is left

The disk is full, a sale waits, and the peer has just read a slice. In one run its disk stays sound, and in the other a block of that slice rots a moment later. To keep the slice stops the sales in the first, and to drop it loses the block in the second. Both nodes count those blocks as on one disk, like the sales of a cut.

A write still fails if the peer takes over 2 s to meet, or to read one slice, which begins at 1 MiB.

## Tests

These fail without the fix: `one_sale_costs_a_full_disk_only_a_part`, `no_sale_fails_while_a_large_replica_is_read` and the four `the_reading_starts_afresh_*`.
All six were changed. The first two could never have passed, with a replica of one slice, and a peer's disk so slow that it counts as hung. The others demanded that nothing goes early.
`a_block_outlasts_rot_after` and `no_sale_fails_beside_a_replica_whose_source` are expected to fail.
The oracle judges only the first slice, and then forgives the whole replica. `one_sale_costs` checks that no more goes in a cut.

## Cost

A later cut has only the `reserve` for its sales, where it had all of the replica's room. If the peer's disk dies, the rest is listed as a partial copy.

## A peer that stays slow

With 200 ms for each operation of the peer's disk, one test's sale failed in a meeting that took over 2 s. That node did not measure its room, and so met again for each slice. One that measures, as the daemon does, leaves such a peer, and then uses up its reserve. Keeping the disk full until the slices would fit again was tried, and changed nothing.

`no_sale_fails_beside_a_replica_whose_source_stays_slow` is expected to fail. So is the first case. Its twin sends the sale again, and goes on to check for rot.

## In 0.4.0

Nothing is given up any more, so what was left has gone with the mechanism, and so have most of the tests above. See [the rule for a full disk](../a-full-disk-keeps-its-copies.md).
