# N18: an outdated node acknowledges a write through its peer, restarts as current, and reads older data

Status: fixed
Found by: the simulator, after R2 was fixed.

## How it showed

A node became outdated at a meeting, acknowledged a write through its peer a moment later, and was killed. It restarted without being outdated, and served its old volume once the peer's disk had failed.

## Cause

The fix of R2 saves the last committed note with the later writes behind it. A newer note, from before the verdict, was still being committed. It became durable, and at the start its number outranked the file that named the write.
For a write to the node's own disk that does no harm, since a store with such a note has the write too.

## Fix

A write through the peer also waits until the file has the last note that was numbered before it.

## Tests

The story `guest-write-overtakes-a-note`, which failed with 20 of its 64 seeds without the fix, and with none with it.

## Cost

About once a second, a write through the peer waits for a commit of a working data disk too. That was not measured.
