# K9: An unreleased copy fills the disk, and stops sales in a cut

Status: [a limit of room](../../docs/sizing.md#disk)
Found by: a review of 0.2.0's own records. It is what is left of [S9](S09-a-waiting-copy-fills-the-disk.md).

## How it showed

A copy grows with each overwrite. The node whose name sorts first keeps all of it, so it stops mirroring, and stops selling in a cut.

## Cause

In a cut each node may overwrite its whole volume, and one must also keep the copy. That is three volumes on two disks. The disk that keeps the copy needs room for two.

## What was tried

In the simulator, each node of a cut pair overwrote its 200 blocks, with room for 100 more:

| Rule | Sales on the first node | On the second | What it risks |
|---|---|---|---|
| As it is | 103 | 200 | [K10](K10-a-copy-is-lost-unreported.md) |
| Reserve the copy's room at the `resolve` | 110 | 122 | The pair stays diverged |
| Give up only what the peer has just read | 103 | 116 | Both nodes stop |

The room is not there to be reserved, so that `resolve` could only be refused, and was left out for the second row. The replica then pins the same blocks. `experiments/no-shrinking-in-a-cut.patch` has the third rule, and the test that counts.
To hand the copy over to the standby [lost it](N490-a-rolled-back-keeper-gives-up-its-copy.md) after a rollback.

One design was not built. Under the third rule no node has a stored right to give up, so the seller could be the one that does, and keep its `reserve` free, as it does with [a replica](K18-a-replica-is-given-up.md). Either node would then sell for that long in a cut, but neither for longer.

## Test

`a_waiting_copy_stops_no_sale_in_a_cut` was expected to fail.

## Cost

None, since nothing was changed.

## In 0.4.0

Both nodes now keep the whole copy, and the manual asks for a disk on which one copy always fits. `with_room_for_two_volumes_no_sale_fails` replaces the expected failure. See [the rule for a full disk](../a-full-disk-keeps-its-copies.md).
