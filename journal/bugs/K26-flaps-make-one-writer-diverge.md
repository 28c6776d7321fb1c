# K26: A pair with one writer diverges after many flaps

Status: open in part
Found by: a review of 0.2.0's own records, in the cost of [N1](N01-flaps-in-a-resync-ruin-both-stores.md).

## How it showed

Over eight flaps in one resync each caught a write of the follower. It then wrote alone, and the pair diverged, although the leader had no client.

## Cause

The leader folds a long tip into one write without data, and that counted as written. N1's test had a leader that had written anyway.

## Fix

That write is now in doubt, like those that it stands for.

## Test

`one_writer_does_not_diverge_however_many_flaps_of_one_resync_catch_its_writes` fails without the fix.

## Cost

None is known.

## What is left

Writes in flight count as written once there is no place for them: with 640 copies of such writes, or for a guest, with 2,048 writes in doubt. Any of them may be a sale that a rollback has hidden, so none may be dropped, and a larger bound only moves the edge.
`one_writer_does_not_diverge_however_many_such_copies_there_are` is expected to fail. Health warns from 384 copies on.
