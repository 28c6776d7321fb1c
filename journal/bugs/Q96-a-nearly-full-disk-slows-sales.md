# Q96: A nearly full disk slows sales for good

Status: fixed
Found by: an independent tester.

## How it showed

A full volume of 1 GiB had about 8 MiB to spare. After a few bursts it took 400 to 1,400 overwrites a second in place of 13,000, even after a rest and a restart.

## Cause

The log takes a write only if the sweep is sure of a cell for it. With a free cell for each segment that holds for thousands, and with fewer only for one write a cell.
When the slots were refused while the log was empty, the map gave them its free cells. It never got them back, since the slots kept up to 12 MiB ready.

## Fix

The map keeps a free cell for each segment when it gives way. And while the map is refused, the slots keep only an eighth as much ready, which also cures a store that is already in that state.
With the store alone on such a disk, a burst of 6 s then took 165,000 writes, where it took 2,200 to 51,000.

**Cost:** new blocks find a disk full earlier, by about the size of the map and its twin. That is a quarter of a percent of a volume that lies in order.

## Test

`a_disk_that_has_been_full_takes_as_many_writes_at_once_as_it_has_slots_for`, `idle_slots_give_way_to_a_map_that_has_no_room`.
