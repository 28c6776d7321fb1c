# K20: Two bad blocks in one frame or cell stop the start, or fail the disk

Status: open in part
Found by: a review of the known limits.

## How it showed

With two bad blocks in one frame of the log or the checkpoint, the node did not start and `export` failed too. So 8 KiB of damage cost every sale of a cut. Two in one cell of the map fail the disk.

## Cause

Each has one block of parity, which lies next to it. Recovery ended at the first frame that it could not mend, and the tests demanded only that refusal. Nothing read or renewed the checkpoint of a quiet store, so damage could gather there for months.

## What is fixed

`export --salvage` reads around such a frame of the log or the journal (`start/salvage.rs`), and the refusal names it. It finds the later commits by their heads. The image lacks that frame's writes, and what a sweep in it had moved, and comes with a warning.
Of a real node's 61,728 blocks, two ruined frames of the log cost 1 and 4, and six of the journal 216 to 12,030 each.
The first two ways to find the log's later zones each lost further blocks in the test: both took a zone's last known successor. Now the heads vote on where each run of zones begins.

A running store also writes a new checkpoint each day, which replaces all that a start would read but the map.

## What is left

The node still does not start. Nothing shows which blocks the frame wrote, so it would serve old data. Nothing can be salvaged if the frame is in the dump itself, and copies never are.
A cell of the map still fails the disk, and `export --zero-unreadable` saves the rest. Its checksums are gone, so the peer cannot be asked for its blocks one by one.
Those need a distant duplicate, and so a new format. That was not tried.

## Tests

`the_lone_writes_after_a_ruined_commit_can_be_salvaged` with real processes. In the store, two tests `a_salvage_*` and `a_running_store_replaces_a_ruined_checkpoint`. `a_store_starts_although_two_blocks` is expected to fail.

## Cost

One checkpoint a day on a quiet store. No format changes.
