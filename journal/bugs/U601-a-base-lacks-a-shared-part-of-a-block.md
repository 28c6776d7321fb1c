# U601: A base lacks a part of a block that both sides have

Status: fixed
Found by: seed 52000000180004 of `--with trims,shipped`.

## How it shows

Node b writes alone. In the resync, a client of node a writes to a part of one of those blocks. Node b is then restored, with its memo, from a backup of before that write, so the pair diverges.
Both sides now have b's write in the rest of that block, and the base does not. So `recover` can list a change that both sides share. No write is lost.

## Cause

Node a keeps its clients' writes in its own volume as whole blocks, which brings b's part along. Their generation does not name b's lone writes, since a lacks the rest of them.
While b has the write too, it is in the base. Once b has lost it, the history took the sides for unrelated since the cut.

## Fix

`exactly_common` names no base if one side begins with a mirrored generation, and the other with lone writes of the other node that are less deep. Only a write through the peer is later than lone writes that its volume lacks.
A write in flight at a cut is not deeper than the lone writes after it, so an ordinary divergence keeps its base.

To mark such generations as stand-ins was not tried. It would also take the base from a cut that leaves such a write on the leader alone, where the base is exact.

**Cost:** none for a write, and no new format. Such sides have no base, even if the write was of whole blocks, so `recover` needs `--without-base`.

**Not covered:** the peer is ahead only by unanswered writes in flight, and the block carries a part of one of those. No run has shown that. A base that a node has already named for a copy stands, also if an earlier build named it.

## Test

`sides_have_no_base_if_one_has_lost_a_write_that_the_other_made_through_it`, and the story `a-part-of-a-block-through-a-peer-that-is-restored`.
