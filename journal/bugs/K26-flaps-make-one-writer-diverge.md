# K26: A pair with one writer diverges after many flaps

Status: fixed in part; the rest is [a limit that no two nodes can avoid](../../testing/limits.md#limits-that-no-two-nodes-can-avoid)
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

## A guest's 2,048 writes in doubt: fixed for one cut

A guest sent all its first writes at once, and its host counted those beyond 2,048 as written. It now has at most 16 on their way, until its memo has the first. That can cost a deep queue a few round trips, once.
`one_writer_does_not_diverge_however_many_first_writes_of_a_guest_a_cut_catches` fails without that. The bound can still be reached, by 128 cuts that each catch 16 such writes before the pair is level.

## What is left

Writes in flight count as written once there are 640 copies of such writes.
`one_writer_does_not_diverge_however_many_such_copies_there_are` is expected to fail. Health warns from 384 copies on.

Without that rule, the test went through 220 crashes with a limit of 16. That was undone: by the code, a hello with over 1,792 copies is refused, so the nodes would in the end never meet again.

Two runs look alike. In one, a node crashes with a write that only its own disk has. In the other that write was acknowledged, and then the peer's machine and this node's memo were rolled back. So none may be dropped, and with finite room an operator is needed at some count.
