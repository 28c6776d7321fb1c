# T60: A resolve splits a long zeroing, which is acknowledged

Status: fixed
Found by: an independent test of the clients.

## How it showed

After `resolve --keep-clients`, the first part of a `NO_HOLE` zeroing was only in the copy, and the rest only in the volume. Another (T64) failed 60 s after its node's disk had hung.

## Cause

That of [T48](T48-a-long-zeroing-over-tcp.md): the decision did not know that a request had begun. And after a minute a leader refused every late write, even if it had written nothing alone.

## Why the checks missed it

The simulator does not run the daemon.

## Fix

That of T48. A leader that has written nothing alone remembers that for the whole session.

## Test

`a_resolve_does_not_split_a_long_zeroing`, and `a_leader_that_wrote_nothing_alone_takes_a_late_write`.

## Cost

A `resolve` waits for a zeroing that has begun. Pieces that were made alone are made again if the last is mirrored.
