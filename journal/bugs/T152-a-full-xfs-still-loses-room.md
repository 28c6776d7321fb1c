# T152: A full XFS still loses trimmed room, if another pool lacks some or the first punch succeeds

Status: fixed
Found by: making the real test of [T45](T45-a-full-xfs-loses-trimmed-room.md) fail on 0.2.0.

## How it showed

After a trim of 300 MiB on a full XFS, 236 MiB of room were left, and sales got ENOSPC.

## Cause

T45's fix took a release back only if its first punch was refused, and no pool lacked room. But an XFS with four free
blocks takes one small punch, pays its own reserve back with them, and refuses the next. The old real test left those
four blocks, so no punch of 0.2.0 failed in it.

## Fix

On a full file system a release begins with one unit, and doubles. Whatever no punch has touched comes back after any refusal,
in every pool. `status` leaves out the room that could only be used after a punch.

## What else was tried

A trial punch of unreserved space, before anything is released. That used up the four blocks too, and the release was lost.
Four shorter forms of the real test passed on 0.2.0, whose first refused release is small and puts the next off for a minute.

## Tests

`that_room_stays_too_while_the_log_lacks_some`, and `a_full_xfs_keeps_the_room_that_a_trim_has_made`.

## Cost

About 17 more punches for a release on a full disk. One that is refused before the node has seen the disk full is
still lost until there is room.
