# Q16: `set site=` bars the way back to 0.3.0

Status: fixed
Found by: an independent tester.

## How it showed

`site` was set on the upgraded node of a mixed pair. Release 0.3.0 then refused to start there.

## Cause

That release refuses unknown keys, and nothing asked whether the node might still go back.

## Fix

`set` and `fleet set` refuse a first `site` on a node that has met its peer, unless its store has format 8 or its linked peer reads that. **Cost:** none. A file that is edited by hand while the node is stopped is not checked.

## Test

`a_node_that_may_go_back_to_the_last_release_takes_no_site`.
