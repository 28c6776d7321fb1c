# N70: A store that shares its extents, or was copied to btrfs, has no reserve

Status: open
Found by: an independent tester of N43's fix.

## How it showed

A stopped store was backed up beside itself with `cp -a` on XFS, which shares extents by default, or was moved with `cp -a` to btrfs. The disk later filled in a cut. No overwrite succeeded, the node was `failed`, and reads got errors. Nothing was lost.

## Cause

A write to a shared extent, or to a btrfs file without `NOCOW`, needs new space. [N43](N43-a-sparse-copy-of-a-store.md) looks only for holes.

## Fix, for XFS

On XFS and btrfs a thread asks `FIEMAP` every 5 s, or up to 5 minutes if that is slow, what the store's files share (`daemon/unsharing.rs`). On XFS it then unshares that, a megabyte at a time and for half of the time, as long as all that is left fits beside the `reserve`.
Copying without that check would fill the disk of a large store, and so cause this very failure. A slice that cannot be read is passed over until the next start. The thread ends when the disk fails, since a write would wipe out the trace of a restore.

Health says `NO_RESERVE`, with the cause and the next step, while anything is shared, and on btrfs without `NOCOW`.
On btrfs it goes on saying so until the files have been replaced by a copy. An independent tester found that the first warning cleared when a snapshot was removed, although the first overwrite on a full disk then failed the node.
Btrfs copies an extent that is older than the last snapshot once, even when nothing shares it, and only root can ask about that. So the node marks `data/` with the attribute `user.twinvol.was_shared`, which names the inode of `blocks` and its birth time.

## Tests

All are in `full_disk`. `a_store_that_was_backed_up_on_its_own_xfs_takes_overwrites_on_a_full_disk` was expected to fail until then. `a_shared_store_that_does_not_fit_twice_says_so_and_is_copied_under_load_once_it_does` and `a_store_on_btrfs_says_when_it_has_no_reserve` hold the rest.
`a_store_on_btrfs_has_no_reserve_after_a_snapshot_until_it_is_copied` fails without the mark, and shows that the warning's advice works. No test has a bad sector.

## Cost

A backup that shares extents on XFS comes to take its full size. While it is being copied, each disk operation may wait for one slice. That was not measured on a large store. A btrfs snapshot of `data/` now raises a warning that only a copy of the store ends. So does a `cp --reflink` there, for which removing it would have been enough.

## Changed tests

The first of those tests now waits until `NO_RESERVE` has cleared before it fills the disk, since the copying takes time. Without the fix there is no such warning, so it runs as it did, and fails.

## Cures that were weighed, and not built

These are from reading the code; none was tried.

- **Give up the `reserve`.** It is only a limit on fetches, and no file that could be removed. A real one would not remove the corner: a snapshot can make every block of the store need a new one, which only a reserve as large as the store covers, and whatever filled the disk would take the freed space too.
- **Refuse the writes, and go on reading.** Writes already get ENOSPC, and the node comes back by itself once there is room. But its store holds the refused writes, which are not durable and must not be read. To read around them, the core would need a second view of the volume, in a node that can record nothing about its readers.
- **Rewrite a btrfs store at the start.** The start would take as long as a copy of the store, and need room for two. The new files would also pass for a restored backup, so a node that is cut off would stop selling. The next snapshot would undo it all.

## What is left

Btrfs cannot unshare a range, and takes `NOCOW` only for an empty file. The node would have to copy its whole store into new files before it starts, which has not been built.
`a_store_that_was_copied_to_btrfs_takes_overwrites_on_a_full_disk` is expected to fail. On an XFS that has no room for both the store and its backup, there is no space to reserve.
A disk that fills before the copying on XFS has ended, or begun, still fails the node at the next overwrite of a shared extent. `a_shared_store_on_xfs_takes_overwrites_if_the_disk_fills_before_it_is_copied` is expected to fail.
The warning comes only with the next survey. It never comes for a btrfs snapshot that was made and removed between two surveys, or while the node was stopped.
It does not cover holes that have yet to be reserved (N43), or other file systems that copy on write.
