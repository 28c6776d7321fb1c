# L1: read errors that pass leave holes in a version that both nodes call whole

Status: fixed
Found by: the review of fd06d48.

## How it showed

The source of a resync failed its reads for three seconds. Its sales crossed the link as lost, and the other node switched to that. The pair was then `connected` with nothing on one disk only, while one node could read none of those sales. A diverged pair did the same to its replica.

## Cause

Holes were asked for again once, milliseconds after the reads had failed. No count included them, and nothing waited for them.

## Fix

- Each node reads its holes again, in all its versions, with or without a link (`Reader::poll_holes`). The pause doubles from 0.25 s to ten minutes, and starts anew when either node's count changes. A hole that stays one is not logged again.
- The pulse carries the sender's holes. They count in its `peer_unmirrored_blocks` and in the other node's `unmirrored_blocks`, also after a cut or a restart.
- A switch, by a resync or a `resolve`, waits 20 s for the replica's holes, and then until a whole pass has mended none. Only time with a link counts, and a flap does not restart the wait. A `resolve` that comes later, or a holder that leaves later, brings one more pass. A pass asks for 32 blocks at a time.
- While the peer has a hole in its volume, `empty` is refused, and a full disk keeps its replica.
- A copy of writes in flight keeps the record of its holes. The simulator found that it had dropped it.

The wait has to end. A bad sector and a read error that will pass tomorrow give the same answers today, and the first must not keep a pair from becoming level for ever. So after an error that outlasts the wait, the volume has holes, which are counted and asked for. If the link is then cut and the other node writes over such a block, the older version of it is gone.

## Tests

In the simulator's `passing_errors.rs`: `reads_that_fail_for_a_moment_leave_no_lasting_holes_in_a_connected_pair` (the original case), `a_switch_waits_for_the_holes_of_its_replica`, `a_resolve_waits_for_the_holes_of_its_replica`, `holes_count_as_on_one_disk_on_both_nodes_until_they_are_mended`, `holes_still_count_as_on_one_disk_after_a_cut_and_a_restart`, `holes_that_last_are_read_ever_more_seldom_and_reported_once`, `a_volume_is_not_emptied_while_the_peer_cannot_read_its_own` and `no_replica_is_given_up_while_the_peer_cannot_read_its_own_volume`.
Each was seen to fail with the fixes of L1 to L3 taken out together. The other original case is `a_disk_that_drops_out_in_a_fetch_leaves_no_hole_in_a_replica_that_is_called_whole`, which passes. The holes of a copy of writes in flight are held only by the random schedules.

Every kind of random schedule now has read errors that pass. With the fixes taken out, the ordinary ones and those of `--holds` both failed gravely within the seeds that CI runs.

## Cost

A resync or a `resolve` that meets real damage takes 20 s longer. A block that neither disk will ever read counts as on one disk until it is written again, and until then the other node cannot be emptied, and fails writes on a full disk sooner than give up its replica. The pulse of protocol 13 has two more numbers. Speed was not measured.

## Attempts that failed

The wait first went by the clock. An independent tester showed that a cut of 22 s used it up, so that the node switched to holes which its peer could read. `a_cut_does_not_use_up_the_wait_for_holes` and `a_resolve_that_comes_long_after_that_wait_asks_for_them_once_more` fail on that form.

## Changed tests

- The oracle took a read that had failed once for damage, for the rest of a run. Now, once the pair has settled, such reads excuse nothing, and both disks are audited before any client's read could mend them. That is left out in runs in which a disk or a volume was replaced, since the good block may have gone with it. It is only stricter.
- `a_damaged_block_is_not_read_from_a_winner_that_has_yet_to_merge` waited until nothing counted as on one disk, though its replica has a hole. It now waits out the 20 s and checks that nothing is missing. Its reads are the same, and it newly checks that the merge falls among them.
- The new faults, and a volume of 64 blocks in the seeds that are meant to empty a disk, change what every seed does. The step before `empty` now waits until the disk is known to be full; it used to come too early, so no kind of schedule but one ever emptied a disk.
- Each test in `random.rs`, and each `run` of 4,000 seeds or more, fails if its kind of schedule never exercises a fault or a command that it is meant to (`Coverage::gaps`).
