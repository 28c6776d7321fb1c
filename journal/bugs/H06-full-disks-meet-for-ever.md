# H6: With full disks the nodes meet for ever, or a write is never answered

Status: fixed
Found by: the review of fd06d48.

## How it showed

A diverged pair with no room for either replica dropped a healthy link four times a second. A holder that kept its old volume on a full disk never got an answer. A full follower said that it had room, and then had none, without end.

## Cause

There were three. A node forgot its own lack of room when the peer closed the link for the same reason. A pinned holder's node dropped the link to write alone, and then looked for the peer first.
And the store forgot how many slots it had been refused as soon as nobody asked, so room for half a growth step passed for room.

## Fix

The wanted room is kept if a diverged peer closes the link and comes back full. The pinned node does not look for its peer. The store remembers the refused wish until it can be met (`Space::unmet`).

## Tests

In the simulator: `a_diverged_pair_comes_to_rest_if_neither_disk_has_room_for_a_replica`, `a_holder_that_keeps_the_old_volume_on_a_full_disk_gets_an_answer` and `a_node_that_lacked_room_for_a_replica_tries_again_when_its_peer_restarts`.
The new schedules of `--lasting` leave the disks full, broken or hung, and demand rest and an answer to every request. Their seed 690 showed the third cause.
The first two tests fail on fd06d48, and the original case now comes to rest.

## Cost

`DISK_FULL` stands until the last write that was refused would fit.

## Attempts that failed

Keeping the wanted room at every closed link left `DISK_FULL` standing after a peer had merely stopped.
