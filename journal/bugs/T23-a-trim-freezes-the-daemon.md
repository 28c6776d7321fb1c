# T23: A trim of a sparse volume freezes the daemon

Status: fixed
Found by: an independent test of the clients.

## How it showed

Both daemons answered nothing for 5 to 46 s.

## Cause

`Map::is_all_recent` asked about each block number of a page, which can span terabytes.

## Fix

Beyond the length of a request, the page is loaded instead. `prove` now counts a range, and a visit takes only its own part of each excerpt. `fitting` and `give_up_slice` still clone a set, which shares its chunks; `awaits_replicas_holes` still walks all holes.

## Test

`a_walk_after_a_long_trim_goes_by_entries`: 16,777,218 lookups before, and under 100 now.

## Cost

Some more pages of the map are read. That has not been timed.
