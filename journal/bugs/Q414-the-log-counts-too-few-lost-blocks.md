# Q414: The audit log counts too few lost blocks

Status: fixed
Found by: an independent tester.

## How it showed

40 blocks were bad on both disks of a connected pair. A tool read each, and wrote over them within 0.25 s. The logs counted one, and the case did open.

## Cause

After the first hole, news waits for the next pass. A write to both volumes did not log the holes under it, as a lone one does since Q395.

## Fix

It now does, if the log already has a hole that is still there (`versions/unreadable.rs`). Without that condition it would open a case for a block that the peer still has.

## Cost

Beside a logged hole, the count can include one that the peer was about to mend. It is an upper bound.

## Test

`each_sale_that_both_disks_have_lost_is_counted_although_it_is_written_over_at_once`
