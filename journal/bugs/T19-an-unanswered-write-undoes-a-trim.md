# T19: An older, unanswered write undoes an acknowledged trim

Status: fixed
Found by: an independent test that recorded clients under faults.

## How it showed

A write to a hole reached only the peer, and both nodes were killed. The writer's node started alone, and a client trimmed that block. At the meeting the old write came back.

## Cause

A trim of a hole is no write ([W11](W11-discarded-holes-count-as-changed.md)). It allowed for this node's writes in doubt, and not for the peer's.

## Why the checks missed it

The oracle takes a trim of a possible hole for a read of zeros, after which an unanswered write may still appear.

## Fix

A note keeps the ranges that lone trims have spared (`versions/spared.rs`). The hello names the blocks of the sender's writes in doubt, but for those that it has written since. Where the two meet, the trim is marked after all, and the nodes meet again. So no sale that the hello knows of gives way, and [T20](T20-a-trim-of-holes-counts-after-a-kill.md) stays fixed.

## What else was tried

Marking every trim after a start was rejected: an `fstrim` in a cut would diverge the pair, and beat sales in a merge.

## Test

`a_discard_of_a_hole_outlasts_an_unanswered_write_that_only_the_peer_has`, and the test after it for the opposite.

## Cost

A lone trim of holes may take a commit. If the peer has written elsewhere, this case now ends in a divergence, as write-zeroes does. 0.2.0 skips the note and the new part of the hello.

## What was left in 0.3.0

A peer of 0.2.0 does not name its writes in doubt.

## In 0.4.0

All that was left needed a peer of 0.2.0, and [that is refused](../nothing-beside-0.2.0.md). Tests: `a_peer_of_0_2_0`, in `make test-rolling`.
