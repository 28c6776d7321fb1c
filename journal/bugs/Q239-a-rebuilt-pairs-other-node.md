# Q239: A rebuilt pair's other node sends nothing

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

A pair was restored on a, which died before the first backup. Node b called the target another volume's.

## Cause

The other node's note of a restore counted only while the pair was connected.

## Fix

It counts wherever the volume has the data of the write that it names.

## Cost

None.

## Test

`either_node_of_a_rebuilt_pair_sends_its_first_backup`.
