# N70: A store that shares its extents, or was copied to btrfs, has no reserve

Status: open
Found by: an independent tester of N43's fix.

## How it showed

A stopped store was backed up beside itself with `cp -a` on XFS, which shares extents by default, or was moved with `cp -a` to btrfs. The disk later filled in a cut. No overwrite succeeded, the node was `failed`, and reads got errors. Nothing was lost.

## Cause

A write to a shared extent, or to a btrfs file without `NOCOW`, needs new space. [N43](N43-a-sparse-copy-of-a-store.md) looks only for holes.

## What is left

No fix was tried. On XFS, `FALLOC_FL_UNSHARE_RANGE` could make the files the node's own again, but it has to cover every slot, and so copies the whole store. Btrfs takes `NOCOW` only for an empty file.
`full_disk::a_store_that_was_backed_up_on_its_own_xfs_takes_overwrites_on_a_full_disk` is expected to fail. Btrfs has no test, and the advice for it was not run.

For the README: If `data/` is backed up with `cp` on its own XFS, or moved with `cp` to btrfs, every overwrite needs free space, and the node fails once that disk is full. Nothing is lost; make room. Copy with `--reflink=never` on XFS, and into a directory with `chattr +C` on btrfs.
