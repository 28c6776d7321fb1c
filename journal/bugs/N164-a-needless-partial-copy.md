# N164: A promote during a paused resync leaves a needless partial copy

Status: fixed
Found by: an independent tester of the core.

## How it showed

The resync of a diverged pair was paused, and an operator ran `promote` on one node. Both nodes then listed the whole copy of its old volume, and also a partial one with unreadable blocks. No loss was reported, and there was none.

## Cause

The other node's replica of the old volume was not whole, and nothing will feed it any more. Its own volume lacks those writes, so it makes the replica a copy (rule 4). Only a whole replica can stand in for the peer's copy.

## Why that is right

Until the whole copy has been fetched, the replica is the only second home of the writes that had arrived. It is listed truthfully, as partial, and an operator releases it once the whole copy is on both nodes.

This file once proposed to let the replica stand in for the peer's copy, with its missing blocks. That was tried. It left no partial copy, and **lost an acknowledged sale**.
The replica had a sale in a block that was missing because of a later one, and the promoting node's disk then died.

## Tests

`a_sale_that_had_reached_a_partial_replica_outlasts_the_promoting_nodes_disk` has that run. `a_promote_during_a_paused_resync_keeps_the_partial_replica_beside_the_whole_copy` replaces the expected failure.

## Later

The partial copy proved to cause a false loss. [U5](U5-a-false-loss-after-a-promote-in-a-fetch.md) keeps the replica just as long, but on its own node, and ends it by itself.
