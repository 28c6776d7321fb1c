# T140: A sale that nothing vouches for is answered as its disk goes out

Status: fixed
Found by: an independent test of [T106](T106-a-flipped-bit-beside-a-late-memo.md)'s fix.

## How it showed

The memo hung, and the data disk hung too, just after a sale's commit. The sale was acknowledged 5 s later. A power loss and a flipped bit then dropped it unreported.

## Cause

That fix stopped waiting for the later commit when the disk went out, for fear of a write that is never answered. The same line also ran at the end of every session.

## Fix

That line is gone. The write waits or fails like any other that its disk has not finished.

## Test

`a_sale_that_nothing_vouches_for_is_not_answered_as_its_disk_goes_out` fails without the fix.

## Cost

None beyond T106's.
