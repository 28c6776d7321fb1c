# N164: A promote during a paused resync leaves a needless partial copy

Status: open
Found by: an independent tester of the core.

## How it showed

The resync of a diverged pair was paused, and an operator ran `promote` on one node. Both nodes then listed the whole copy of its old volume, and also a partial one with unreadable blocks. No loss was reported, and there was none.

## Cause

The other node's replica of the old volume was not whole, and nothing will feed it any more. Its own volume lacks those writes, so it makes the replica a copy (rule 4). Only a whole replica can stand in for the peer's copy.

## Test

`a_promote_during_a_paused_resync_leaves_no_partial_copy` is expected to fail.

## What is left

No fix was built. To drop the replica would be wrong: until the whole copy has been fetched, it is the only second home of the writes that had arrived. A sound fix lets it stand in for the peer's copy with its missing blocks, and needs the map to be fetched later, as [N163](N163-maps-and-counts-after-a-promote.md) does.
