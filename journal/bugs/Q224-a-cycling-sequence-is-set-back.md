# Q224: the SQL sets a cycling sequence back

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The winner's sequence had gone round in the cut, and the loser's had not. After the SQL, 50 of 50 sales failed on a duplicate key.

## Cause

The larger number counted as the later.

## Fix

In a cycle, the side that leads is the one that is less than half a round ahead. The distance from the base was rejected, since a crash's recovery puts the base up to 32 numbers ahead of the winner.

## Test

`a_sequence_that_cycles_goes_on_from_the_side_that_leads`

## Cost

If one side drew over half a round more than the other, the wrong one is taken to lead.
