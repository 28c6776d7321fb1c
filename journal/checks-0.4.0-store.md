# An independent check of store format 8

The tester wrote none of this code. It read the change, and then aimed at it with the store's test disk and with real daemons. Those ran on ext4 and XFS,
over a disk in memory that loses its cache with the power and has bad sectors. The builds were debug ones, and the volumes had 32 MiB to 2.4 GiB.

## Found

- [U50](bugs/U50-a-restore-beside-later-twins-loses-blocks.md), fixed: a restore of six files beside later twins lost blocks or did not start. Stale and short twins are with it.
- [U51](bugs/U51-a-block-lies-beside-its-twin.md), fixed: real file systems put a checkpoint's blocks right beside their twins.
- [U52](bugs/U52-one-stretch-over-two-files.md), open: a stretch can run from the log into the ring.
- [U53](bugs/U53-a-copy-of-a-running-store-has-holes.md), open: a copy of a running node can have unreadable blocks.

## Judged and left

| What | Why it stays |
|---|---|
| The conversion takes up to half of the free space, whatever the `reserve` | From reading. No snapshot was dropped and no write failed in the runs below |
| A store with `trailing_memo` that falls back to format 7 takes each unjournaled parity for damage | From reading. It is one false `DAMAGE_SEEN`, after a restore without twins |
| A sample that hits a stretch of zeros has the start read all data | From reading, and as in 0.3.0. It costs time |
| A large disk's parts can add up to more than the 3% of the sizing rule | By arithmetic, for some hundreds of GiB of scattered data. The log gives way on a tight disk. Not tried |
| `a_node_is_small_again_after_a_heavy_load` failed in 4 of 11 runs before these fixes, and in 4 of 7 with them | At a load of over 100 on 32 cores, a node stayed at 32 to 45 MiB. The cause is not known |

A wrong guess: that the parity over the data misses a block of zeros. Such a write is stored as a trim.

## What held

No run read a wrong block. The first two items ran before the fixes, and the rest with those of U50 and U51.

- **129 stretches of 1 MiB of the device,** on a lone node, as errors, zeros or rubbish. They were aimed at the log's last commit, both ends of each file and the superblocks, and often took two files.
  Most followed a power loss under load, and the rest struck a running node before one. Each start worked, and at most 256 blocks gave EIO.
- **A pair that the real 0.3.0 had lived in,** with two snapshots and a copy. Beside 0.3.0 the new node kept format 7 and empty twins, and 0.3.0 took its directory back.
  Then came 25 kills or power losses of both nodes around the conversion, with a stretch after each that had ended in format 8. The volume, the snapshots and the copy were whole each time.
  0.3.0 refused format 8 with "upgrade twinvol", and with an empty disk was refilled from it.
- **The conversion with 0 to 45 MiB free,** beside a snapshot and with a power loss: it waited, said how much it wanted, and went on when it had that.
- **Each small file of the node made unreadable,** after a power loss and after a stop. Only `twinvol.toml` and `key` stopped the start, which is K20.
- **Two soaks of seven minutes:** 147 power losses, 55 kills, 22 stretches with `verify`, full disks and thin pools, reflinked backups, hung disks, errors and `attach`, new disks, merges and resolves.
- **69 more stretches with `trailing_memo`,** on a lone node, where the memo does not trail.
- **A conversion of 8 GiB** with a snapshot, under load and through four power losses. With all of `map` then zeroed, both versions were whole.
- **Eleven times `attach`** after a failed write and a stretch; `grow`; and `export --salvage` with a stretch in the checkpoints, the map or the ring, which gave the same image.
- **1,200 fresh schedules** of the simulator with stretches, a third with restores and a third with swarms.

## Not tried

btrfs, a stretch beside a late memo, a stretch in a level pair whose memo trails, and a conversion of more than 8 GiB.
