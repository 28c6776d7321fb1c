# Q300: After a restart, a long split's meeting holds the sales for seconds

Status: fixed
Found by: the benchmark's `full`, at 18 million blocks.

## How it showed

Both nodes of a diverged pair crashed halfway through the fetch. Their next meeting took 82 s, and the sales fell 15 s behind. With one writer it took 12 s, and they fell 0.6 s behind.

## Cause

Since [Q13](Q13-scattered-trims-keep-the-pair-apart.md), a node that has restarted or trimmed counts its changed blocks in the map. Where those were under all of a page's rows, each
was looked up by itself, 1,024 in a turn of 10 ms. On a full volume that is always so.

## Fix

Each node says at the meeting how much room it has. Nothing is counted for one that has room for all changed blocks, and an eighth more. Any other count takes 64 lone blocks in a turn.

**Cost:** one more optional field in the meeting. Beside an earlier release, or a disk with less room, the count still delays the resync.

## Test

`a_meeting_counts_no_trims_for_a_disk_with_ample_room`.
