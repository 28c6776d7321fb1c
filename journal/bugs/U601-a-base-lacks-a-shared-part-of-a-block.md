# U601: A base lacks a part of a block that both sides have

Status: open
Found by: seed 52000000180004 of `--with trims,shipped`.

## How it shows

Node b writes alone. In the resync, a client of node a writes to a part of one of those blocks. Node b is then restored, with its memo, from a backup of before that write, so the pair diverges.
Both sides now have b's write in the rest of that block, and the base does not. So `recover` can list a change that both sides share. No write is lost.

## Cause

By the trace, a keeps its clients' writes in its own volume as whole blocks, which brings b's part along. Its base is from before the cut. That was not confirmed in the code.

## Test

The story `a-part-of-a-block-through-a-peer-that-is-restored`.
