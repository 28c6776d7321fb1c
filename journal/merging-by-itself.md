# Merging by itself, through forty flaps

`auto_merge` had one test: two sides write once, and merge. The promise is more: two servers, each with
ext4 on its own partition, sell through any number of flaps and never need an operator.
`two_offices.rs` plays that with SQLite, reading past the page cache, with cuts before, during and after
each merge's resync, and with one office sometimes idle. It takes 44 to 64 s on a shared machine.

Its first run ended level, but with divergence copies for somebody to release. Reasoning from
that gave two worse cases, and all three failed as incidents of the simulator (`own_partitions.rs`):

1. **A quiet side forked.** If only one side wrote, the verdict is a plain resync. Cut again, the unused
   target went back to its last whole image at its next write, and left a copy.
2. **That fork could invent an overlap**, and the pair stayed diverged: the blocks that it gave up count
   as the peer's, and some were in its own partition.
3. **A node could not read its own partition.** A cut nearly always loses the confirmation of a write that
   both disks have. The peer doubts it, so the very node that wrote it could be made to miss it, and after
   another cut the read failed with EIO.

## First attempt: wrong
Treat every meeting of such a volume as a merge, and take each doubted block from the node whose client wrote
it. The three incidents passed. Seed 38 of the random schedules did not: a node read a version that the oracle
does not allow when only one side wrote, since that side's volume must prevail whole. That is a good
rule, so the change went and the oracle stayed.

## What stands
- On a volume that merges by itself, every adoption marks the last whole image as used, so only `revert`
  goes back. The price: cut off in a resync, such a node gives EIO for the *other* partition's missing blocks,
  instead of an old whole image. It already did in any merge. The oracle used to require the image of an
  unused target there; it now forbids it, and forbids the fork.
- On every volume, a node remembers in memory the numbers of the writes that it doubts. At the next meeting
  the peer's standing says how far its log reaches, and those writes leave the doubt (`doubt.rs`). What
  remains was never acknowledged, unless the peer is a backup. Nothing has to choose a direction for it.

## Found on the way
Seed 17758, one of the next 100,000: a target trimmed a missing block that was blank on its own disk, and an
operator then ran `revert`. The trim had replaced nothing, so the block was neither missing nor replaced, and
did not become forgone. In a later merge the undone trim beat the peer's write, with no copy of that write. It
needs no `auto_merge`, as `a_trim_that_revert_undid` shows. A fork now forgoes all that was written alone
since the image.
