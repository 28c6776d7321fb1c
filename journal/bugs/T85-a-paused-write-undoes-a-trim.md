# T85: A write that sat through a pause undoes a trim of its hole

Status: fixed
Found by: an independent test of the fixes for T3 and T19.

## How it showed

A node stood still with a write to an empty block in its socket. The peer's client trimmed that block, and read zeros. The old write then landed.

## Cause

Late writes were refused by the marks, and a lone trim marks no holes.

## Why the checks missed it

T3's tests overtook with data, and T19's had no pause.

## Fix

A node remembers the holes that it has spared until the pair is level, and names them in its hello (`meeting/spared.rs`). The peer refuses its late writes there. So does the node itself if it leads, which covers a follower of 0.2.0.

## What else was tried

Nothing. To leave it to the leader would miss a node that has only trimmed holes, and then follows.

## Test

`a_write_that_sat_through_a_pause_gives_way_to_a_discard_of_its_hole`.

## Cost

A new part of the hello, which 0.2.0 skips. After an `fstrim` in a cut, a write that sat through a pause on the other node may fail wherever it is.

## In 0.4.0

All that was left needed a peer of 0.2.0, and [that is refused](../nothing-beside-0.2.0.md). Tests: `a_peer_of_0_2_0`, in `make test-rolling`.
