# N37: Health is OK on the node that alone has some blocks

Status: open
Found by: the independent check of the promises, at e6ef57f.

## How it showed

While a restored peer's holes were being mended, the sound node said `connected` with health OK, and counted up to 2,462 blocks on its disk only. The peer said `BLOCKS_LOST`. In the run that was read, it lasted under a second, and nothing was lost.

## Cause

Since L1 the peer's holes count in `unmirrored_blocks`, but no problem is raised from them.

## What is left

A warning while that count is above zero on a connected pair. It has not been tried. `a_connected_node_that_alone_has_some_blocks_says_so` is expected to fail.
