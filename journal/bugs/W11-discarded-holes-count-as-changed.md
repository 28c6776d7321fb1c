# W11: a discard of holes in a cut counts as data on one disk

Status: fixed

## How it showed

After `fstrim` in a cut, with 740 KiB in use, `status` said that 3.6 TiB were on one disk only.

## Cause

A discard was write-zeroes, and marked its whole range.

## Fix

It marks only the blocks that held data, or are unknown or in doubt (`writes/discard.rs`). One that marks nothing gets no number, so it makes no divergence. In a feed, the change tells the follower which blocks those are, since both must merge by the same marks.
Write-zeroes is as it was: without its marks, a merge would put the other side's data in place of acknowledged zeros, and report no overlap.

## Tests

The last three in `holes.rs`.

The simulator sends discards from `TRIM_SEEDS` on. An oracle that took them for write-zeroes objected in 120 of 4,000 schedules, so `oracle/holes.rs` judges each block. If it surely held data, the discard is a write like any other. If it may have been a hole, the discard stands for a read of zeros. If it had surely been one for some time, the discard must not count as written.
The planted bugs `discard-unmarked` and `discard-marks-holes` are each caught within 50 of those seeds.

## Cost

Where a discard found a hole, the other node's write stands. A piece of a discard that a cut interrupts, at most 1 GiB, still counts whole, and a guest's counts as at least one block.
