# Q13: Scattered trims in a cut keep the pair apart

Status: fixed
Found by: an independent tester.

## How it showed

Half of a volume was trimmed in pieces of 32 KiB. The other node had nothing to fetch, but said `DISK_FULL`.

## Cause

The size of a fetch was estimated without the map, and short trims counted as data.

## Fix

A node with over 4,096 changed blocks counts them in the map, a slice at a time, if it has trimmed since it was level, or has restarted and cannot tell.

A first version counted only after a refusal, and had the full node try again at growing intervals. But the false refusal could already cost snapshots, and each try cleared `DISK_FULL` for a moment.

**Cost:** such a resync begins only once the map's pages for those blocks have been read. Fewer blocks are still estimated, which is wrong by 16 MiB at most. So is the size of a copy's fetch.

## Test

`scattered_trims_in_a_cut_need_no_room`.
