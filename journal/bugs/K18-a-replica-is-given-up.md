# K18 and K37: What giving up a replica costs

Status: open in part
Found by: a review of [N113](N113-a-flapping-link-keeps-a-full-disks-replica.md)'s costs.

## How it showed

A full disk drops its replica once the peer has read those blocks on its own disk. That reading could span any number of breaks, and a block that rotted meanwhile was lost (K18). Sales fail while it lasts (K37).

## Cause

Only each break had a limit. And the reading begins only when a sale has found no room.

## Fix

The breaks may take ten minutes in all, not counting the first 5 s of each. For K37, a reading ahead of the need was built, [lost a sale](T130-a-replica-goes-on-an-old-reading.md), and was taken out.

## What is left

K18: the disk is full, a sale waits, and the peer has just read everything. In one run its disk stays sound, and in the other a block rots a moment later. To keep the replica stops the sales in the first, and to drop it loses the block in the second. That is [K10](K10-a-copy-is-lost-unreported.md)'s choice.

K37: the sale comes before that reading. In one run the peer's blocks are sound, and in the other one has rotted since it was last read. To sell at once loses it in the second.
Both hold only for each block, as an independent review pointed out. A node could drop just the slice that a sale needs, freshly read. It was not built, since a replica with holes no longer saves the peer's version.

## Tests

`the_reading_starts_afresh_after_breaks_that_are_long_together` loses a sale without the fix. `no_sale_fails_while_a_large_replica_is_read` is expected to fail.

## Cost

A reading with long breaks starts again, and sales fail for that much longer.
