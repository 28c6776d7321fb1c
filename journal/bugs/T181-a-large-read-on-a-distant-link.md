# T181: A large read through a distant peer fails

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

With a round trip of 150 ms, a read of 32 MiB ended the link after 13 s. It got EIO, or its client was closed. 0.2.0 answered in 3 s.

## Cause

T72's fix made 128 round trips of it. And its client counted as having seen the peer's data from the first piece on.

## Why the checks missed it

T72's link was narrow, but near.

## Fix

A piece grows by 256 KiB for each 20 ms of the kernel's shortest round trip. A client is ahead only once it has its reply.

## What else was tried

The round trip of [T184](T184-a-longer-route-diverges-two-writers.md) would see a relay, but the pieces themselves would lengthen it.

## Test

`a_large_read_through_a_distant_peer_is_answered`.

## Cost

On a link that is both distant and narrow, sales wait longer behind each piece.
