# U40: After a torn sector, the older block waits in memory and is lost

Status: fixed
Found by: the author of [T5's fix](../older-data-under-holes.md). No release had it.

## How it showed

A start keeps a commit whose data it cannot read, and puts the blocks' older data into a copy. If the store had no slot for that,
the data waited in memory. The start's first commit then vouched for the unreadable one, so no later start looked for it. A stop lost it.

## Fix

The data joins that first commit as a note, which needs no slot. It becomes a copy once there is room. Until then nothing lists it.

| Other way | Why not |
|---|---|
| Write the blocks without room | The sweep must be sure of a slot for each block in the log, or a full disk cannot empty it |
| Make no commit until there is room | Making room takes commits |

More than 4 MiB may not fit in the log of a full disk. That commit then waits, as any other does, and the disk counts as out until it has room.

## Tests

`the_older_sale_outlasts_a_power_loss_while_its_copy_waits_for_room` failed before. `the_older_data_under_a_long_unreadable_write_is_kept` has 1,101 such blocks.
