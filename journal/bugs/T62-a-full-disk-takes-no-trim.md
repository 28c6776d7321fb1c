# T62: A disk that is too full to mirror gets no room from a trim

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: an independent test of the clients.

## How it showed

Two equal disks filled, and the pair parted. It did not mirror again after a trim of 94% of the data.

## Cause

A full node is not fed. And a fetch never touches the volume, so the trims would free room only at the switch, after the newer sales had needed it.

## Fix

A full follower tries again whenever its peer has come to hold 3% less, and less than itself. Trims need no room, so it catches up if they took in what had not fitted.

## What is left

Newer data that is still there needs room before the switch frees any: with real processes, 20 sales after the trim were too many.
To apply the trims first would leave a volume that never existed, with a file gone from its old place and not yet in its new one. The node cannot tell a run in which the resync ends from one in which the peer's disk dies half way, and G21 promises it the old volume there. `empty` lets an operator take that risk.
Both nodes could instead refuse sales while some room is left for catching up. That was not built, since it fails sales that one disk could take.

## Tests

`a_full_disk_mirrors_again_if_the_peer_has_trimmed` fails without the fix. `a_trim_on_the_peer_makes_room` is expected to fail.

## Cost

Two meetings for each try in vain, at least 2 s apart.
