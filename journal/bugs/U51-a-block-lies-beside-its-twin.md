# U51: One bad stretch takes both a block of a checkpoint and its twin

Status: fixed
Found by: an independent test of format 8, before its release.

## How it showed

With 2.4 GB of data on ext4 and on XFS, `filefrag` showed about 500 written blocks of each checkpoint within 1 MiB of their twins, some only 18 blocks away.

A stretch that ran from the log's free space into `log-twin` stopped the start, too, although nothing was lost.

## Cause

A checkpoint grew by a sixteenth, which is 72 KiB at first. Its twin grew at the same moment, and both file systems put one step right after the other.
The tests struck one file at a time, and so could not see it.

A start allowed the log a stretch of unreadable blocks only if all of the ring could be read.

## Fix

With twins, a checkpoint grows by at least 1 MiB, as the map does. In the same runs no block is now closer to its twin than that.
In format 8 a start always allows for a stretch. If that hides the log's end and the ring cannot show it, the memo decides, as in format 7.

## Tests

`a_block_and_its_twin_lie_a_stretch_apart_as_the_files_grow` and `a_stretch_may_run_from_the_logs_free_space_into_the_ring` failed before.

## Cost

Up to 4 MiB more of the disk. What is left is [U52](U52-one-stretch-over-two-files.md).
