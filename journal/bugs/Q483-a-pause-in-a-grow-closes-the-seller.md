# Q483: A pause in a `grow` closes the seller's connection

Status: fixed
Found by: an independent tester of the fix for [Q480](Q480-a-starting-node-gives-the-old-size.md). No release has it.

## How it showed

The node that was asked to grow stood still for 1.5 s before its peer had answered. At the next meeting it closed all its clients.

## Cause

A node looks for its peer after a pause too, and Q480's rule took any such search for a start.

## Fix

The rule holds only until the first meeting after a start.

## Test

`a_pause_in_a_grow_closes_no_client`.

## Cost

None.
