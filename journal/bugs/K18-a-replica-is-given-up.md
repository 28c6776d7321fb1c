# K18 and K37: What giving up a replica costs

Status: fixed as far as two nodes can
Found by: a review of [N113](N113-a-flapping-link-keeps-a-full-disks-replica.md)'s costs.

## How it showed

A full disk drops its replica once the peer has read those blocks on its own disk. That reading could span any number of breaks, and a block that rotted meanwhile was lost (K18). Sales failed while it lasted (K37).

## Cause

Only each break had a limit. And the reading began only when a sale had found no room.

## Fix

The breaks may take ten minutes in all, not counting the first 5 s of each. The reading starts when sales reach the reserve. While they go on, it starts again five minutes after each end, and the last one serves for ten.

## What no pair can avoid

The disk is full, a sale waits, and the peer has just read everything. In one run its disk stays sound, and in the other a block rots a moment later. To keep the replica stops the sales in the first, and to drop it loses the block in the second. That is [K10](K10-a-copy-is-lost-unreported.md)'s choice.
If something else fills the disk at once, an unread block looks the same whether it has rotted or not. So sales then still fail until it has been read. They also can if a reading takes over five minutes, or longer than the reserve lasts.

## Tests

`the_reading_starts_afresh_after_breaks_that_are_long_together` loses a sale without the fix. `a_disk_that_fills_by_degrees` sells on with a reading ahead, and not without. Its first form slowed the peer's disk, and failed only because that peer was left for being slow. No real replica that takes minutes to read was tried.

## Cost

The peer reads those blocks again and again while a diverged node sells from its reserve. A reading that was made ahead is up to ten minutes older than one that a sale has waited for.
