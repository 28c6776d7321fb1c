# T162: `empty` drops the only sound instance of a snapshot's block

Status: fixed
Found by: an independent test of full disks.

## How it showed

A block that only a snapshot had rotted on one node, unread. The other was emptied, and the block then gave EIO on both.

## Cause

The peer read only its volume first. The same held for a replica that gives way. The tests of that reading had no snapshots.

## Fix

The full node asks about every block in which any of its versions has data. The peer reads those in its snapshots and copies too, and mends them. A node with snapshots is not emptied while the peer has a damaged block.
The question is the old one, so a peer of 0.2.0 still reads only its volume.

## Test

`a_snapshots_rotten_block_is_mended_before_a_volume_is_emptied` fails without the fix.

## Cost

The peer reads more. A snapshot that neither disk can mend must be released before an `empty`.
