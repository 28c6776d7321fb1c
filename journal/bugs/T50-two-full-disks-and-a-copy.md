# T50: Two full disks and a copy: a trim brings no sale back

Status: [a limit of room](../../docs/sizing.md#disk)
Found by: an independent test of full disks.

## Cause

A trim of blocks that the copy has too frees nothing on its keeper, which is K9. A trim of newer data did bring sales back, also with 0.2.0. The first report had no script, and had power losses where this has kills, so it may have a further cause.

## Fix

None. The second node could give those blocks up and sell on, but it has fallen behind, and has no room to catch up. [T62](T62-a-full-disk-takes-no-trim.md)'s fix does not reach that, since the trim is of older data, and the keeper holds no less for it. The keeper itself [refuses](S09-a-waiting-copy-fills-the-disk.md#what-is-left).
[T161](T161-a-copy-makes-no-room-for-a-resync.md)'s fix does not reach it either: until the switch, the second node's old volume has the same blocks as its copy.
Releasing the copy brings the sales back.

## Test

`two_full_disks_sell_again_after_a_crash_a_trim_and_the_release_of_their_copy`.

## Cost

None, since nothing was changed.
