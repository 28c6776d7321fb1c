# T67 and T68: A node drops the only sound instance of a block that it has yet to fetch

Status: fixed
Found by: an independent test of snapshots.

## How it showed

One bit had flipped on `a`, unread. In T67, `a` promoted a snapshot, which was released before `b` had fetched the new volume. In T68, `a` took a snapshot in a cut, and `b` switched before fetching it. Either way the block then gave EIO on both nodes.

## Cause

`b` had the block in the version that it dropped, and asked for it only afterwards. The simulator excuses a damaged block in more cases than these.

## Fix

Such a version stays as a *spare* until the peer's volume and snapshots have arrived (`versions/spares.rs`), also after a restart. The ordinary repair finds the block there by its checksum. And `COPY_UNREADABLE` now names a snapshot that has lost a block.

## Tests

In the simulator's `rot.rs`: `a_promoted_snapshot_that_is_released_still_repairs_the_volume` and `a_switch_keeps_the_only_sound_block_of_a_snapshot_that_is_yet_to_come`.

## Cost

That space comes back later. A full disk drops spares first, at most four are kept, and 0.2.0 drops them at its start. A node that releases a snapshot in a cut, and so cannot know of the promotion, still drops it at once.
