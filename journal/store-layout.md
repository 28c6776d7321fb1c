# The store's layout: mapped, journaled or in place

**Problem.** A node must make 15,000 scattered 4 KiB writes a second durable, each with its change
mark, on a file-backed 4 TiB volume. Early probes showed a plain sparse image missing that rate, and
the design chose a mapped store. But a probe of a naive image says little about a good one, so we
built the best rivals and the mapped store as small prototypes on one harness:
[experiments/store-layouts](../experiments/store-layouts), which also defines each figure.

- **mapped:** data goes to free slots, and a record in the same sync says where.
- **journal:** a flat image behind a 256 MiB write-ahead journal, applied in the background, sorted
  and without overwritten versions.
- **intent:** a flat image written in place behind a write-intent bitmap of 4 MiB extents, with as
  many hot extents as DRBD's largest activity log. A 3 GiB volume is all hot, which is this layout's
  best case; **intent-scaled** shrinks the extents until it misses about as often as 4 TiB would.

## Figures

Median (worst) of three alternating runs of about 7 s, one node, no network. One virtio disk with
ext4 (no journal), 32 vCPUs. **The machine and its disk were shared with compiles and other work**
(load average 1 to 14), so differences under about 25%, and any single tail, are noise. After every
run the process died without shutting down, and every block read back right.

**Fresh, sparse 4 TiB** (load average 3 to 11)

| Traffic | Layout | Sustained writes/s | p50 us at 15,000/s | p99 us | Peak MiB | Restart ms |
|---|---|---|---|---|---|---|
| uniform | mapped | **156,000** (150,000) | 481 (556) | 8,240 (371,000) | 23 | 44 (69) |
| | journal | 87,000 (80,000) | **197** (203) | **1,560** (2,340) | 346 | 171 (198) |
| | intent | 26,000 (25,000) | 4,840 (6,780) | 9,950 (11,200) | 16 | 313 (363) |
| Zipf 1.1 | mapped | **141,000** (120,000) | 255 (283) | 879 (2,650) | 16 | 32 (46) |
| | journal | 110,000 (108,000) | **158** (182) | 683 (727) | 273 (336) | 91 (96) |
| | intent | 36,000 (36,000) | 2,980 (3,440) | 6,000 (7,400) | 10 | 8 (11) |

After the crash, intent counted 500 (uniform) to 1,000 (Zipf) blocks as changed for each one really
written. The other two were exact.

**Filled, 3 GiB**, each run ageing the same volume (load average 1 to 5)

| Traffic | Layout | Sustained writes/s | p50 us | p99 us | Peak MiB | Restart ms | Sequential MiB/s |
|---|---|---|---|---|---|---|---|
| uniform | mapped | 122,000 (108,000) | 189 (210) | 603 (877) | 18 | 31 (41) | **583** (517) |
| | journal | 69,000 (67,000) | 214 (221) | 530 (630) | 328 | 175 (209) | 1,790 (1,760) |
| | intent | 101,000 (87,000) | 164 (182) | 430 (543) | 5 | under 1 | 1,650 (1,650) |
| | intent-scaled | 90,000 (77,000) | 384 (457) | 847 (432,000) | 5 | 5 (5) | 1,660 (1,620) |
| Zipf 1.1 | mapped | 120,000 (119,000) | 176 (228) | 675 (2,030) | 18 | 21 (40) | **580** (489) |
| | journal | 130,000 (115,000) | 197 (266) | 709 (1,520) | 326 | 83 (212) | 1,470 (1,130) |
| | intent | 106,000 (89,000) | 177 (182) | 424 (473) | 5 | under 1 | 1,660 (1,630) |
| | intent-scaled | 118,000 (101,000) | 248 (297) | 737 (808) | 5 | 6 (6) | 1,680 (1,660) |

Just after the sequential fill, the mapped store read at 1,520 MiB/s (one run).

**A small volume hides the map.** Loading the made-up map of a full 1 TiB took 3.3 s (4.1) and
3,171 MiB at the prototype's 12 bytes a block. By extrapolation a full 4 TiB takes about 13 s and
12 GiB, or 8 GiB at 8 bytes a block. The journal's memory is its buffers plus at most 128 MiB of
bitmap, however full the volume.

**The mapped store's latency when fresh** looked bad, and each of those runs came just after a sparse
image was deleted. Three more runs each, without that (uniform; load average 6 to 14):

| Slots | Writes/s | p50 us | p99 us |
|---|---|---|---|
| allocated, never written, as above | 153,000 (128,000) | 558 (621) | 2,640 (4,860) |
| zeroed beforehand, cost not counted | 186,000 (180,000) | 204 (212) | 3,180 (4,490) |

So unwritten space explains the median but not the tail, which stays behind the journal's. We did
not find out whether the tail is the prototype's whole-map checkpoint or the other load. Nor did we
find the cause of the two stalls of about 0.4 s, one in mapped and one in intent-scaled.

## Decision: keep the mapped store, but not because it is faster

All three hold 15,000 writes/s. The mapped store sustains 1.8 times the journal's rate on uniform
traffic and about the same on skewed traffic, but the journal already has over four times the rate
we need. At that need the journal's latency is as good or better, and it wins clearly on
sequential reads (3 times), and on memory and restart time for a full volume. For mirroring alone
we would take the journal.

What decides is the divergence copy and the last whole image. In the mapped store, freezing a volume
is keeping old map entries. Over a flat image it is copy-before-write into a second store with a map
of its own: the mapped store again, beside a journal, with an extra read and write per replaced
block. That is reasoning; no prototype freezes. The map also carries block checksums, which only the
mapped prototype pays for, and it does not depend on how a file system treats a huge sparse file.

Intent is the leanest, and as fast as any on an allocated image that fits its hot set. It is out
because a crash makes its marks inexact, so it cannot say which blocks a side wrote. On a sparse
volume it is also ten times slower to answer.

For the real store, this means:

- Zero slots ahead of need, if the doubled write is affordable: it more than halves the median.
- Checkpoint in pieces. Saving the whole map, as the prototype does, cannot work at 4 TiB.
- Issue the reads of a long request together, and expect a third of the disk's sequential rate when
  aged. Resync, export and verify should go in slot order where they can.
- Tell users the memory and restart time of a full volume.

## What failed, and wrong guesses

- **The rivals first died with ENOSPC on a disk with 80 GB free.** ext4 holds back 8 MiB around each
  scattered write to a sparse file: 300 writes took 2,392 MiB from the allocator, unseen by `df`.
  Calling `fallocate` for each block first brought that to 1 MiB, and all figures use it.
- We expected a flat image to miss the peak rate. Sharded and behind a journal, it is far above it.
- We expected the mapped store to lead on latency. It led nowhere.
- Shards, from single runs: on the sparse image the journal did 50,000, 68,000 and 79,000 writes/s
  with 8, 16 and 32 files, but 32 had a p99 of 33 ms, so we used 16. On the filled image, intent did
  120,000 with one file and 77,000 with four, so we used one. Intent was not tuned on the sparse
  image, where one exploratory run under heavier load fell seconds behind 15,000/s.
- Deleting a sparse image of 300,000 scattered blocks took 25 s (mounted with `discard`).

Not measured: a filled volume above 3 GiB (the flat layouts' extent trees stayed small and cached),
runs of minutes, power loss, and other disks or file systems.
