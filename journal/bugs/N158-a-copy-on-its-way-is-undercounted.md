# N158: `unmirrored_blocks` leaves out most of a copy that a new disk has yet to fetch

Status: fixed
Found by: an independent tester of copies. Release 4758c70 has it too.

## How it showed

b had a new disk, the volumes were level, and a divergence copy was on its way. a said that 40 blocks were on its disk only. When a was killed, 7,168 blocks of the copy could not be read. That breaks promise O18.

## Cause

A copy that is on one disk was counted by the blocks that its own side had written. The other node builds a copy on the volume, so it also needs every block that the volume has overwritten since.

## Fix

Such a copy counts with every block in which it may differ from the volume. The store knows that number without a walk, and it needs no word from the peer, so it also holds in a cut and after a restart.

## Tests

`all_that_a_new_disk_has_yet_to_fetch_of_a_copy_counts_as_on_one_disk` fails without the fix.

## Cost

The count is an upper bound, even with a link. A copy counts in full until the other node has all of it. From a meeting until the pair is level, what the other node has given up of a copy can count twice.
