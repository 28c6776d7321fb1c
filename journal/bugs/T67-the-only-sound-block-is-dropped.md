# T67, T68, T86 and T87: A node drops the only sound instance of a block that it has yet to fetch

Status: fixed
Found by: an independent test of snapshots, and then of the first fix.

## How it showed

One bit had flipped on `a`, unread. In T67, `a` promoted a snapshot, which was released before `b` had fetched the new volume. In T68, `a` took a snapshot in a cut, and `b` switched before fetching it. Either way the block then gave EIO on both nodes.

## Cause

`b` had the block in the version that it dropped, and asked for it only afterwards. The simulator excuses a damaged block in more cases than these.

## Fix

Such a version stays as a *spare* until the peer's volume and snapshots have arrived (`versions/spares.rs`), also after a restart. The ordinary repair finds the block there by its checksum. And `COPY_UNREADABLE` now names a snapshot that has lost a block.

The first fix covered only two ways out, kept four spares, and dropped them in a cut. So a released divergence copy still took the block with it (T86), as did a snapshot that was released in a cut, and four released snapshots crowded out the old volume (T87).
Now every volume, replica, copy and snapshot leaves through `drop_after_fetching`, and stays until a session has shown that nothing is missing. Only a snapshot that was both taken and released without a link goes at once.

## Tests

In the simulator's `rot.rs`: the three tests `*_still_repairs_the_volume*`, `a_switch_keeps_the_only_sound_block` and `snapshots_that_were_released_in_a_cut_do_not_crowd`. Each gives EIO without its fix.

## Cost

That space comes back later: after a release in a cut, only once the nodes have met. A full disk drops spares first, at most 128 are kept, and 0.2.0 drops them at its start.
