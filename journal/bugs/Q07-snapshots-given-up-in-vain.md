# Q7: A resync that cannot fit destroys snapshots in vain

Status: fixed
Found by: an independent tester.

## How it showed

A resync needed 420 MiB on a node that had 220, and whose seven snapshots held 77 together. It gave up four or five of them, gained 5 MiB, and stayed full. They were the last instances.

## Cause

The gain was the sum of each snapshot's distance from the volume, so a block that seven shared counted seven times. And for a write, a snapshot went if it differed from the volume, even if a copy held all its blocks.

## Fix

A walk through the map counts the slots that only such versions hold, each once. Nothing goes for a fetch until that count reaches what is lacking. For a write, a snapshot goes only if it has a block that no copy or replica shares.

That was not enough for a resync. Independent testers showed that its need grows while the peer sells on, also into blocks that the peer had trimmed in the cut. One that compares
hashes cannot know its need at all. So a snapshot now goes for a replica only if that would fit even as large as the whole volume. [Room for a replica](../room-for-a-replica.md) has the options.
The count still serves for a copy, whose size is known, and for bases and backups.

**Cost in availability:** a disk that cannot hold a second whole volume beside its copies keeps its snapshots, even where they would have made the room. It says `DISK_FULL`, and new sales are on one
disk until an operator releases a snapshot or gives it room. A disk of the advised size without a copy is not affected.

**Cost in time:** while a fetch lacks room and the rough sum says that snapshots might make it, that walk runs in slices, for at most a twentieth of the time.

## Test

`a_resync_that_cannot_fit_costs_no_snapshot`, `a_copy_that_cannot_fit_costs_no_snapshot`, `a_full_disk_keeps_the_snapshots_whose_blocks_a_copy_has_too`,
`a_resync_that_outgrows_the_room_costs_no_snapshot` and `a_resync_by_hash_that_cannot_fit_costs_no_snapshot`.
`a_resync_that_fits_whatever_the_peer_sells_*` and `a_resync_that_a_small_disk_keeps_its_snapshot_from_*` show that the pair still becomes level.
