# Q332: A `release` that gives a full disk room fails as interrupted

Status: fixed
Found by: `two_full_disks_have_a_way_out_even_after_a_power_loss`, with the short patience. It was not tried on real daemons.

## How it showed

Both disks were too full to mirror, and the link was sound. `release` said that the link had been lost, although both nodes had dropped the copy.

## Cause

A node that has room again ends the session, to meet anew. The release itself makes that room, and the node could notice it before the two had confirmed the release to each other.

## Fix

Such a node keeps the session until the release is confirmed, and for one heartbeat more, in which its own confirmation reaches the peer and is saved there.

**Cost:** mirroring resumes a heartbeat later. If the asked node takes longer than that to save the confirmation, the answer is still "interrupted", and the release holds as before.

## Test

`a_release_that_gives_a_full_disk_room_is_not_interrupted`.
