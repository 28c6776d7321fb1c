# H16: smaller bugs

Status: open
Found by: the review of fd06d48.

## How it showed

1. `export --copy ID --zero-unreadable` failed on a running node that had only part of the copy, and worked once it was stopped.
2. `resync --resume` in a cut said that the resync was not limited, and the pause came back with the link. The help also said that a restart lifts it, which one node's does not.
3. `empty` went ahead although the other node's volume could never fit, so the node gave up its only whole volume for nothing. It also kept a copy of writes in flight, though its help said "no copies".
4. A data disk alone could not be exported: `export` wanted `twinvol.toml`.
5. A diverged node whose disk was out was told to bring back a peer that was linked.
6. Fifteen stories of the simulator showed lesser failures, each marked `known`.

## Cause

1. A request for the map failed if it touched a missing block.
2. A meeting took the lower of the two limits.
3. Nothing compared the sizes.
4. The settings were read only to check the directory.
5. The advice of `REPLICA_HELD` assumed a lost link.

## Fix

1. The map is answered, and missing blocks count as data, whose reads then fail one by one.
2. The later order holds (`Pacing::hear`). One that was given since the nodes last met beats one that both know, whatever the clocks say. The help is corrected.
3. Each pulse says how much its node holds, and `empty` is refused if that would not fit on the emptied disk. Keeping a copy of writes in flight is right, and the help now says "divergence copies".
4. `export` needs only `DIR/data`.
5. The advice depends on whether the peer is linked, and on whose disk is out.

## Tests

1. `what_has_arrived_of_a_copy_is_salvaged_alike_running_and_stopped`
2. `of_two_orders_about_the_pace_the_later_holds_even_if_it_is_given_in_a_cut`
3. `a_volume_is_not_emptied_for_one_that_would_not_fit`
4. `a_data_disk_is_exported_without_the_rest_of_its_directory`
5. `a_diverged_node_whose_disk_is_out_is_not_told_to_bring_back_a_peer_that_is_there`

Each fails without its fix. The original cases of the first two pass; the others had none.

## Cost

Protocol 13 has a time and a flag with each limit, and one more number in a pulse. `empty` counts all that the peer holds, so an export that is running there can make it refuse until that has ended.

## What is left

The stories in `crates/sim/stories` that still have a `known` line. `no_story_fails_unless_it_is_listed_with_that_lesser_failure` plays each, and fails CI both if one shows anything else and if it stops failing.
None loses a write or gives a wrong read.
