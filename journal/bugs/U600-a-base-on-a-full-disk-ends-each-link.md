# U600: A base that a full disk cannot complete ends each link

Status: fixed
Found by: a change of timing, after which seed 195 of `--lasting --with trims,impatience,snapshots,leads` met 222 times in 3 s.

## How it showed

A diverged node's disk was too full for the peer's version. The pair then reconnected without end, so the other node's replica was seldom whole. Nothing was lost.

## Cause

The node's base lacked a write that had been in flight at the cut. A base asks for no room beforehand, since a full disk gives it up. But this one held no room
of its own, so it stayed. Its first batch found no room, which ends the link, and the next meeting claimed it again.

## Fix

A node that has met as full fetches no base and no snapshot. The nodes meet again once it has room.

## Test

`a_base_that_a_full_disk_cannot_complete_does_not_end_each_link`. Without the fix, its pairs part 700 to 1,200 times.
