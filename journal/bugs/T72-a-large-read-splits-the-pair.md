# T72: A large read through the peer splits the pair

Status: open
Found by: an independent test of the core.

## How it showed

At 20 Mbit/s, one read of 32 MiB on a node with a new disk caused 32 splits in 60 s, and got no answer.

## Cause

The answer is one message, ahead of the mirrored writes.

## Fix

None has been tried. Forwarding it in pieces would have to keep the read of one moment.

## Test

T72 in `testing/open-bugs/scripts.txt`, expected to fail.
