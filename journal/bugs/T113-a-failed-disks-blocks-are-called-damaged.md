# T113: Reads that fail with the whole disk leave a warning of damage

Status: fixed
Found by: the first run of all incidents with the shipped settings, though it does not need those.

## How it showed

`a_disk_that_fails_under_load_and_comes_back_intact_is_no_loss` failed. After `attach`, the node logged blocks as "damaged, and not repaired", counted 107 of them, and its health stayed at a warning. The disk was intact.

## Cause

A read that was under way when the disk failed ended in an error, like all else on that disk. Each of its blocks counted as damaged. The simulator lets any read that it has failed be reported as damage.

## Fix

Once the disk has failed with an I/O error, no read counts as damage. The peer is still asked for the blocks. Real damage there is found by the next read or scrub after `attach`.

A read that fails and is mended before any write has shown the failure still counts, since it looks like a bad sector.

## Test

`a_read_that_fails_with_the_whole_disk_leaves_no_block_called_damaged` fails without the fix.

## Cost

None.
