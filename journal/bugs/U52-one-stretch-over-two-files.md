# U52: A bad stretch that runs from one file into another can take both copies of a record

Status: open in part, for a disk with no other room; a device that hides its layout is [a limit that no two nodes can avoid](../../docs/guarantees.md#limits-that-no-two-nodes-can-avoid)
Found by: an independent test of format 8, before its release.

## How it shows

The file system chooses the sectors. On ext4, `log-twin` began directly after a zone of the log. A stretch across that border takes a commit and its echo, if both
lie there and the journal does not have the commit yet. The start is then refused, or the disk counts as an old one. This was shown on the store's test disk, and did not come up
in 129 stretches on real file systems.

From reading: a disk that is nearly full grows the map and the checkpoints by the least that they need, so those blocks can lie beside their twins. So can any on a file system whose free space is in small pieces.

## Fix

The file system is asked where the blocks lie (FIEMAP): at each start, after each reservation, after each sync of a checkpoint, and for all files at the first such sync in an hour.
A twin's block within 1 MiB of its main block is read, punched out, reserved again and written back. So is any part of the ring within 1 MiB of any part of the log,
and the third superblock near the others. New space of the log moves instead of the ring, since it holds nothing. All of that is in `host/src/disk/placement.rs`, and the store's
disk now promises the distance.

| Option | What came of it |
|---|---|
| An unused MiB at each end of the ring (`experiments/margins-around-the-ring.patch`) | A new node takes 33.5 MiB, where 32 are promised. It holds only while the ring is in one piece, and does nothing for a copy of the map |
| The ring between the checkpoints' twins | Not built. ext4 and XFS place each file by a goal of its own, and not in the order of the calls |
| Punch and reserve again | Enough on ext4 and btrfs, as a rule at the first try |
| With a temporary file that takes what was freed | For a file system that hands the same blocks out again |
| **And then with ever more of the neighbours** | XFS went back and forth between two gaps for 64 tries. A longer piece fits neither |

## What is left

**A layer that hides the places.** Take two runs, on ZFS, on thin LVM or on a virtual disk. In one the layer has put a block beside its twin, and in the other far away.
Every call gives the same answer in both, since it either has no FIEMAP or names addresses that it maps again. An SSD's own mapping is such a layer. No margin
helps, because those layers place by the time of a write and not by its offset.

**A disk with no other place.** With under 2 MiB free beyond what is to move, or if about 150 tries have found none, the blocks stay until the next check. The only other choice is to refuse sales on a disk that has room for them.

## Tests

`a_record_and_its_twin_lie_over_a_stretch_apart`, on ext4 with and without a journal, XFS and btrfs, measured by `filefrag`.

## The test of what is open

`a_record_and_its_twin_lie_apart_on_a_full_disk` is expected to fail. On the same disk with room, the blocks are moved.
