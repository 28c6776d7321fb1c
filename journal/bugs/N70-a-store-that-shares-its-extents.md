# N70: A store that shares its extents, or was copied to btrfs, has no reserve

Status: open
Found by: an independent tester of N43's fix.

## How it showed

A stopped store was backed up beside itself with `cp -a` on XFS, which shares extents by default, or was moved with `cp -a` to btrfs. The disk later filled in a cut. No overwrite succeeded, the node was `failed`, and reads got errors. Nothing was lost.

## Cause

A write to a shared extent, or to a btrfs file without `NOCOW`, needs new space. [N43](N43-a-sparse-copy-of-a-store.md) looks only for holes.

## Attempts that failed

`FALLOC_FL_UNSHARE_RANGE` was tried on an XFS file that was open for direct I/O, but not in the daemon. It works: 150 MiB took 0.34 s and as much new space, and a second call cost nothing.
It was not adopted, because it has to cover every slot, and so copies the whole store unasked. A store that takes more than half of its disk would fill that disk at its next start, and so cause this very failure. It would also have to go in slices, and pass over a bad sector without failing the node.

## What is left

On XFS, `Refill` could unshare the extents that `FIEMAP` shows as shared, if they all fit. Btrfs takes `NOCOW` only for an empty file.
`full_disk::a_store_that_was_backed_up_on_its_own_xfs_takes_overwrites_on_a_full_disk` is expected to fail. Btrfs has no test. With the advice for it, the tester's case passes.

For the README: If `data/` is backed up with `cp` on its own XFS, or moved with `cp` to btrfs, every overwrite needs free space, and the node fails once that disk is full. Nothing is lost; make room. Copy with `--reflink=never` on XFS, and into a directory with `chattr +C` on btrfs.
