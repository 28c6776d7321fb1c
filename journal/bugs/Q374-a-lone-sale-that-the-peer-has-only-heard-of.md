# Q374: A lone sale that goes bad leaves no entry if the peer has heard of it

Status: fixed
Found by: an independent tester, after the fix of Q242.

## How it showed

The link returned for a moment, too short to fetch a sale. The sale then went bad on its only disk, and was written over. No log had an entry, and `fleet audit` exited 0.

## Cause

The node logged at once only for blocks in `Set::Unsent`. That set is cleared when the peer has the marks, before it has the data.

## Fix

A block counts as on this disk only until the peer has switched to a volume that has it. So do all blocks while the peer lacks the common version, as on a new disk (`versions/unreadable.rs`).

## Cost

An entry, which needs `--accept`, also if a block goes bad in a cut and the peer's replica had fetched it.

## Test

`a_lone_sale_that_the_peer_has_only_heard_of_is_logged_when_it_goes_bad`
