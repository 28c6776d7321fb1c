# N45: A server that is restored into a divergence serves old data with the link up

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

The backup of a's whole directory was taken while the pair was diverged. a sold all day, on both disks, and was then restored. The pair said `diverged`. a read yesterday's data where it had acknowledged today's, took new sales, and its `export` replaced a good image.
`resolve --merge` was offered too.

## Cause

A node was outdated only by its own memo, or as a follower. In a divergence it ignored that the peer had just shown it to have gone back.

## Fix

A node applies the rule of [N44](N44-a-replaced-server-goes-unreported.md) to itself. If it has gone back, and the verdict is a divergence, it takes the peer's version into its stamp. It then serves nothing until an operator runs `resolve` or `accept`, just as if its data disk alone had been restored.
A merge is refused whenever one side is an old disk.

The finding goes into the memo at once, and the node serves nothing from then until a verdict or an `accept`. A copy that the peer has made of its replica counts as evidence too. The first form of the fix lacked both, and the same tester showed that it forgot the finding if the meeting was cut short.

An operator who has accepted copied files is not asked again. A second tester found that a snapshot from just after that `accept` then escaped for good. The `accept` no longer covers sales in generations that began in its second or later (a third tester found that second missing; `an_accept_in_a_snapshot_does_not_excuse_the_rollback_to_it`).

The independent promise check found a related fault after 4,096 generations: the sound node passed for the old one too, since the restored node could not prove that it had their common version. A node now counts as having gone back only if no forgotten generation could hide the write (`History::surely_lacked`).

## Tests

`a_server_that_is_restored_into_a_divergence_serves_nothing_until_an_operator_decides` and `a_server_restored_into_a_divergence_serves_nothing_after_a_short_meeting_or_a_peer_that_was_down` fail without the fix, and so does the new check of `a_backup_from_beyond_the_history_is_left_to_an_operator`. The tester's three cases pass.

## Cost

A machine that was rolled back, and has sold in a cut since, stops selling when the link returns, until an operator acts.

## Changed tests

Five tests restore a whole machine into a divergence, and then read its volume to show that nothing was overwritten. Promise G43 forbids that read. Each now demands that the node serves nothing, runs `accept`, and then demands all that it did:
`a_backup_of_lone_writes_that_the_pair_then_lost_is_not_overwritten`, `f2`, `m2`, `a_backup_from_beyond_the_history_is_left_to_an_operator` and `an_original_disk_that_replaces_its_backup_after_more_sales_keeps_its_last_one`.

`a_decision_closes_the_connections_whose_sales_it_gives_up` merged with a restored disk in two of its four cases, against promise G14. It now demands that refusal in all four, and the same closing after a plain `resolve`.

In `lying_peer.rs`, the honest meeting that follows a lie may now end early, if the liar finds by it that it has gone back. The test then demands that finding, and the same verdict as before from the next meeting.
