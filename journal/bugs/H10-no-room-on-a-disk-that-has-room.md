# H10: Sales fail on a disk that has room: during an export, with copies, on btrfs

Status: open
Found by: the review of fd06d48.

## How it showed

On a separated node, overwrites failed with ENOSPC during a long export. With eight copies, every write and trim failed although 100 MiB were free inside the store. A btrfs disk that had once been full never took a write again.

## Cause

An export's frozen image kept every block that was overwritten. The checkpoints' reserve counted slots, though each copy has an entry of its own for each later write. Btrfs needs new space for every overwrite.

## Fix

- A frozen image that holds slots is the first thing that a full disk drops. The export fails, and says why.
- The reserve covers the entries that the versions have, and one more in each for every free slot. It is topped up when a copy is made, or a trim adds entries.
- New files are marked `NOCOW`. The guide says to use ext4 or XFS, since that does not help ZFS, or btrfs with snapshots.

## Tests

`full_disk::an_export_gives_way_to_sales` and `full_disk::a_btrfs_disk_that_has_been_full_takes_writes_again` fail on fd06d48. The store's `a_checkpoint_stays_within_its_reserve_however_many_copies_there_are` fails without its fix.
The three original cases pass.

## Cost

Each copy reserves up to 34 bytes, in the two checkpoint files together, for each block in which it differs and for each free slot. An export on a disk that fills up fails.

## What is left

If the file system is already full when the copies are made, nothing more can be reserved, however much is free inside `blocks`. The standing reserve covers about one copy on a store of up to 290 GiB, and 100 million entries beyond that.
A fix has to give free slots back to the file system, which the store cannot do yet. `full_disk::a_disk_that_had_been_full_before_its_copies_were_made_takes_overwrites` is expected to fail.

For the README: If a data disk has once been filled completely, and divergence copies are made after that, heavy writing can make every write on that node fail with "no space" although `status` shows room.
Nothing is lost; enlarge the file system, or release the copies.
