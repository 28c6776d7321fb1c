# T49: The only writer waits for seconds beside a hung or limping disk

Status: open in part
Found by: an independent test that recorded clients under faults.

## How it showed

With the short settings, a write of 512 bytes waited 5 s for its own hung disk, where 1 s is promised. And a peer whose disk limped held the writer for 2 s at its 18th and 35th try, where 0.3 s is.

## Cause

A node leaves its disk early only once a write is durable on the peer. A write of part of a block must first read, and never got there. The second is `Relapses::leniency`, which is on purpose.

## Why the checks missed it

Their sales were of whole blocks, and their faults ended before the 16th try.

## Fix

For the first, the node asks its peer for a commit, in two new fields of the pulse (`session/disk_proof.rs`). A peer of 0.2.0 does not answer, so the wait is as before.

## Test

`a_write_of_part_of_a_block_leaves_a_hung_disk_as_soon_unless_the_peers_hangs_too`.

## Cost

One commit on the peer for each such stall.

## What is left

The second, for which no fix was tried. Without the leniency, a peer that stalls at the start of every feed would never get level. The leader would have to write alone until the peer has made that start durable.
