# N212: After a failed sync and a restart, a cached memo passes for durable

Status: fixed
Found by: the simulator, once it checked the memo's file at each power loss.

## How it showed

The memo's disk failed a sync, the daemon was killed and started, and the power failed in its first save. The last durable memo was gone.

## Cause

A failed sync leaves its pages readable, and no later sync writes them. The start took that slot for the durable one, and wrote over the one that really was. 74529b7 chose its slots in the same way.

## Fix

A process's first save writes the slot that it found once more, and syncs that, before it touches another. That costs one sync at each start.

## Tests

`crashes_all_through_the_rollovers_of_the_lists_of_pins_raise_no_loss` failed without it. The simulator's driver and the daemon's each take that step themselves, and no test has a real daemon in this case.
