# N37: Health is OK on the node that alone has some blocks

Status: fixed
Found by: the independent check of the promises, at e6ef57f.

## How it showed

While a restored peer's holes were being mended, the sound node said `connected` with health OK, and counted up to 2,462 blocks on its disk only. The peer said `BLOCKS_LOST`. In the run that was read, it lasted under a second, and nothing was lost.

## Cause

Since L1 the peer's holes count in `unmirrored_blocks`, but no problem is raised from them.

## Fix

A linked node warns with `PEER_BLOCKS_LOST` while it counts any such holes, and the shipped alert `TwinvolNeedsAttention` covers that. Without a link it warns already.

## Tests

`a_connected_node_that_alone_has_some_blocks_says_so` failed without the fix, as it was expected to, and now passes.

## Cost

Health has one more identifier.
