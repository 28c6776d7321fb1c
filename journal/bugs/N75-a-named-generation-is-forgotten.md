# N75: The history forgets generations that a version still names

Status: fixed
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

With room for 8 generations, a pair with one writer diverged as `OldDiskWrote` (seeds 42918466 and 57025341). A node whose disk was full failed its clients' writes, although its peer could have served them (58019793 `--holds`).

## Cause

Half of the history was kept for the newest generations. If the versions, the copies and the writes in doubt named more than the other half, the oldest of those were forgotten, though the guarantees say that they never are. With the real 4,096 that takes over 2,048 named generations, as when so many cuts in one resync each leave a write in doubt.

## Fix

Named generations stay, and the history grows for them, up to four times its usual length. Both lists of writes in doubt and all the copies together name fewer than that.

**Changed test.** The oracle cannot see what is named, so its bound on `remembered_generations` now allows one more for each write in doubt, copy and replaced disk, up to four times the setting. In return, the incidents in `history.rs` hold that count to the setting itself. They had only looked at the generations of the volume.

## Tests

`named_generations_stay_though_they_need_more_than_half_of_the_room`, and the story `an-old-disk-that-is-none`. Both fail without the fix.

## Cost

The history and the hello may have up to 16,384 generations instead of 4,096. No format changes.
