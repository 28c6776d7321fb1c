# L3: a lost mark replaces the only good instance of a block

Status: fixed
Found by: the review of fd06d48.

## How it showed

An old disk was brought level by hash. The source could not read a block, and the old disk, which had that very block, failed its read just then. The switch freed the good slot, and neither disk had the sale.

## Cause

A block that arrived as lost always got a new, empty slot.

## Fix

If the version that is being filled, or the volume, has a slot with that checksum, the slot is kept, marked as lost, and read again (`fill_as_lost`).

## Tests

`a_switch_does_not_drop_the_only_good_instance_of_a_block` and `holes_do_not_flow_back_over_the_good_blocks`, which are the original cases. Both fail without the fix, and pass with it.

## Cost

None.
