# N43: A store that was copied with holes never reserves its space again

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

`data/` was moved with `cp --sparse=always`, and the node rejoined with health OK. Another file later filled that disk. In a cut, none of 1,000 overwrites succeeded, and reads failed too.

## Cause

A start took the files' lengths for reservations. The copy had holes in the ring, the checkpoints and the free slots.

## Fix

Every start asks the file system for the holes, and the running store reserves those (`slots/refill.rs`). If there is no room, it tries again each second. Slots that were [given back](H10-no-room-on-a-disk-that-has-room.md) stay holes.

## Tests

`full_disk::a_store_that_was_copied_with_holes_reserves_its_space_again` fails without the fix. It starts on a disk that is too full, so it needs the later attempts too. The original case passes.
`without_fallocate_nothing_is_written_over_a_range_that_may_hold_data` guards the driver.

## Cost

A start makes two `lseek` calls for each hole, and then a reservation for each in the background. That was not measured on a large store.
A copy on a disk that has no room for its holes is no better off until there is room, and `status` counts those holes as room.

## Changed tests

`a_node_whose_files_have_holes_holds_up_nobody_on_a_full_disk_and_rejoins` and `clients_see_nothing_of_a_disk_too_full_to_record_anything_that_is_replaced` dug their holes while the node was stopped, and the start would now fill them.
They dig the same holes in the paused node, after that start. All that follows is unchanged, and both still require the node to fail.
