# Q333: A refused step of the map keeps room that nothing can use

Status: fixed
Found by: `two_full_disks_have_a_way_out_even_after_a_power_loss`, with the shipped patience. It was not tried on real daemons.

## How it showed

A disk was given room for a replica. The fetch stopped six blocks short, under `DISK_FULL`, while the map's file held 16 blocks that the store did not know of.

## Cause

The map grows ahead of need. Its file got such a step, and its twin was refused it. So the step was not recorded, and neither was it given back, since only recorded room gives way.

## Fix

If the map is refused a step that it can do without, that range is punched out of both files.
It keeps what it got of a step that it needs, since it comes before the slots. The log and the slots also keep what a file system gives them of a refused step, as before.

**Cost:** on a nearly full disk, at most one more punch of each file a second.

## Test

`the_map_keeps_nothing_of_a_step_that_it_was_refused_and_did_not_need`.
