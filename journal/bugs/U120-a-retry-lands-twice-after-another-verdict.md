# U120: A retried write lands a second time, after a meeting with another leader

Status: fixed
Found by: seed 98 of `--swarm --with trims,impatience,snapshots,leads`, as that extra was first run. The change of the lead has no part in it.

## How it showed

A write through the follower reached the leader's disk, and was read there. That disk failed. At the next meeting the follower led, but the link ended before it had made the write again.
The disk came back, led, and took a newer write to those blocks. The first write then replaced that, which breaks G64.

## Cause

Each meeting dropped the tries that the serving volume lacked. It took that volume for the one that would serve from then on. But until a switch, the next verdict can go the other way:
a disk comes back or has room again, or each volume has a write in flight and the clients have moved.

## Fix

Those tries are set aside, and count again at a meeting whose serving volume provably has them. A divergence still drops them, since a merge can name a write that has given way.

## Test

`a_first_try_on_a_disk_that_was_out_at_one_meeting_still_counts_at_the_next`, which failed before. The planted bug is `try-dropped-with-a-verdict`.

## Cost

None.
