# Q471: A snapshot that stops at the reserve never reaches the other node

Status: open
Found by: a review of [Q440](Q440-the-oracle-misses-fetches-at-the-reserve.md). 829a8b69 gives that snapshot up too, after saying `DISK_FULL`. It was not tried on real daemons.

## How it shows

Both nodes write in a cut, and one takes a snapshot. The other has room for it, but not beside its reserve, and gives it up as it fetches it. After a `resolve` or an automatic merge the pair is level, and the snapshot stays on one disk, also through later meetings.
If only one node wrote, the same disk gets it whole. O71 promises that it arrives.

## Cause

A fetch leaves the reserve in any session in which both sides wrote. A snapshot whose fetch finds no room is marked as given up (`room_to_fetch`), and no later room takes that mark back.

## What is left

No fix was built. The fetch could wait until the pair is level, or begin again then.

## Tests

`a_snapshot_that_stopped_at_the_reserve_arrives_once_the_pair_is_level` is expected to fail. The story `a-snapshot-is-given-up-during-a-merge` lists the failure as known.
The oracle excuses it on a node that says `diverged`, as in `a-snapshot-does-not-fit-beside-the-reserve`.
