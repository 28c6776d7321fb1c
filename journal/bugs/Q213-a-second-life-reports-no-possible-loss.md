# Q213: A restore with memory from within a cut is found out, but no possible loss is reported

Status: fixed
Found by: an independent tester.

## How it showed

A machine was saved with its memory during a cut, and sold on. The nodes met. In a later cut it sold alone, was put back, and sold once more. The pair diverged, but reported no loss, and the sale of the later cut was nowhere.

## Cause

Both lives had used one write number, so the node numbered its writes anew before anything else. That put the peer's tip into its watermark, and at the next meeting it seemed to know all that it had had.

## Fix

Two digests for one number prove such a restore. The node then records the possible loss itself, in the commit that numbers its writes anew, and fences the clients that it remembers.
The peer could record it instead, but need not have got the hello before the link is dropped.

**Cost:** none for a write.

## Test

`a_second_life_from_within_a_cut_is_a_possible_loss`.
