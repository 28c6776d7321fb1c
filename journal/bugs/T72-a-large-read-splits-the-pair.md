# T72: A large read through the peer splits the pair

Status: fixed
Found by: an independent test of the core.

## How it showed

At 20 Mbit/s, one read of 32 MiB on a node with a new disk caused 32 splits in 60 s, and got no answer.

## Cause

The answer was one message, ahead of the mirrored writes.

## Why the checks missed it

Their reads over narrow links were small.

## Fix

A read of over 1 MiB goes to the peer in pieces of 256 KiB, one after another. Each block is still read whole, which is all that a write promises.

## What else was tried

To count the peer's time anew for each piece. A node that could serve alone then waited on a narrow link for minutes.

## Test

`a_large_read_through_the_peer_is_answered_over_a_narrow_link`.

## Cost

A round trip for each piece. Such a read may show only a part of a write that is made meanwhile.
