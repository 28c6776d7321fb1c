# N70: A store that shares its extents, or was copied to btrfs, has no reserve

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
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

## Fix, for a copy to btrfs

Btrfs takes `NOCOW` only for an empty file. So a start, once it has recovered the store and checked its identity, copies each file that lacks it to `data/draft`, syncs that, renames it over the file and syncs the directory (`disk/rewrite.rs`).
Both have the same bytes, so a crash at any point leaves the same store. Each later opening for writing syncs the directory too, in case the start was killed after a rename.
A file stays as it is, and `NO_RESERVE` with it, if the copies do not fit beside the `reserve`, if it cannot be read, or if it is a link. The next start tries again.

A new file would pass for a restored backup. So it has the attribute `user.twinvol.stands_for`, which names its own inode and birth time, and those of the file that it replaced. In anyone else's copy the first of those is wrong, and the attribute counts for nothing.
A first version left out the zeros. The store had already looked for holes by then, and so failed on the full disk as before.

Independent testers found three more faults in it, and each has a test in `full_disk` that fails without its mend.

- The draft of an interrupted start was removed only after recovery, which could fail for want of that very space. Now any opening for writing removes it first, on any file system (`a_leftover_draft_is_removed_on_any_file_system`).
- A rename that took over 1 s made `blocks` look backdated, and after a kill the node said `OLD_DISK`. The time is now set after the rename too (`the_nodes_own_copy_has_its_time_set_after_the_rename`). A kill between those two calls still has that effect.
- The copy lost its ACL, whose mask then became the group's rights. It now gets the old file's ACL, or none if that had none (`the_nodes_own_copy_gives_nobody_more_access`).

## Tests

All are in `full_disk`. `a_store_that_was_backed_up_on_its_own_xfs_takes_overwrites_on_a_full_disk` was expected to fail until then. `a_shared_store_that_does_not_fit_twice_says_so_and_is_copied_under_load_once_it_does` and `a_store_on_btrfs_says_when_it_has_no_reserve` hold the rest.
`a_store_on_btrfs_has_no_reserve_after_a_snapshot_until_it_is_copied` fails without the mark, and shows that the warning's advice works. No test has a bad sector.
`a_store_that_was_copied_to_btrfs_takes_overwrites_on_a_full_disk` was expected to fail, and passes unchanged. `the_nodes_own_copy_of_its_btrfs_store_is_no_restored_backup_but_a_copy_of_that_is` holds the attribute.
By hand, 48 starts were killed at random times around the copying, and many had their disk's cache dropped too. No sale was missing.

## Cost

A backup that shares extents on XFS comes to take its full size. While it is being copied, each disk operation may wait for one slice. That was not measured on a large store. A btrfs snapshot of `data/` now raises a warning that only a copy of the store ends. So does a `cp --reflink` there, for which removing it would have been enough.

The first start after a plain `cp` to btrfs takes as long as another copy, and the node serves nothing meanwhile. That was not measured on a large store. The new files have no holes, and btrfs neither compresses nor checksums them, as with a store that was made there.
They lose their extended attributes, except for the ACL. A release that does not know `stands_for` takes them for a restored backup.

## Changed tests

The first of those tests now waits until `NO_RESERVE` has cleared before it fills the disk, since the copying takes time. Without the fix there is no such warning, so it runs as it did, and fails.
`a_store_on_btrfs_says_when_it_has_no_reserve` expected the warning after a copy to btrfs. It still does, but now leaves the start no room to mend that.

## Cures that were weighed, and not built

These are from reading the code; none was tried.

- **Give up the `reserve`.** It is only a limit on fetches, and no file that could be removed. A real one would not remove the corner: a snapshot can make every block of the store need a new one, which only a reserve as large as the store covers, and whatever filled the disk would take the freed space too.
- **Refuse the writes, and go on reading.** Writes already get ENOSPC, and the node comes back by itself once there is room. But its store holds the refused writes, which are not durable and must not be read. To read around them, the core would need a second view of the volume, in a node that can record nothing about its readers.
- **Rewrite a btrfs store after a snapshot too.** Where snapshots are regular, every start would copy the whole store, and the next snapshot would undo that.

## What is left

Btrfs cannot unshare a range, so `a_store_in_a_btrfs_snapshot_takes_overwrites_on_a_full_disk` is expected to fail. A store that was copied to btrfs has no reserve until a start has had room to rewrite it; `attach` does not try.
On an XFS that has no room for both the store and its backup, there is no space to reserve.
A disk that fills before the copying on XFS has ended, or begun, still fails the node at the next overwrite of a shared extent. `a_shared_store_on_xfs_takes_overwrites_if_the_disk_fills_before_it_is_copied` is expected to fail.
The warning comes only with the next survey. It never comes for a btrfs snapshot that was made and removed between two surveys, or while the node was stopped.
It does not cover holes that have yet to be reserved (N43), or other file systems that copy on write.
