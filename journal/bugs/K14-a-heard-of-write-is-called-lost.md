# K14: A write that was only heard of is called certainly lost (N57)

Status: fixed
Found by: the simulator, as [N57](N57-a-false-loss-of-a-write-that-was-heard-of.md).

## How it showed

After over 16 broken meetings and a whole history of further generations, both nodes reported the loss of a write that was there.

## Cause

A write that the history could not show to be there counted as shown to be gone. N57 has the two runs that no bounded record tells apart.

## Fix

Both runs are now a possible loss. That needs all of this: the node has only heard of the write, the peer does not miss it and shows no sign of a restore, and the history has a gap after it.

The first form did not ask what the peer misses. A restored node then turned its peer's certain loss into a possible one, in one of 3,600 fresh schedules.
A range of depths in the memo would keep more real losses certain, but needs a new format.

## Tests

`a_heard_of_sale_that_its_seller_has_only_forgotten_is_no_certain_loss` fails without the fix. The oracle has no excuse for that run, so the test names its objection. The run with a restore now demands a possible loss.

## Cost

A rollback that is found only some 2,000 generations later is a possible loss, and so does not keep a backup from being replaced.
