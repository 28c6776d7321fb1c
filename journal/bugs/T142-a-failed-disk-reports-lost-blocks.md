# T142: A disk that fails as a whole raises `BLOCKS_LOST`

Status: fixed
Found by: an independent test of the fixes.

## How it showed

In 10 of 10 runs beside a sound peer, until `attach`. Every read was answered rightly.

## Cause

[T113](T113-a-failed-disks-blocks-are-called-damaged.md)'s fix spared the counter, but the reader still recorded those blocks as lost. The failure ends the link, so the question to the peer went unanswered, and a failed disk is not read again. T113's test looked only after `attach`.

## Fix

Once the disk has failed with an I/O error, no read adds to that record either.

## Test

`a_disk_that_fails_as_a_whole_is_not_said_to_have_lost_blocks` fails without the fix.

## Cost

None.
