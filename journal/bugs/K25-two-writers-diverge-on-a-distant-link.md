# K25: Two writers diverge on a sound but distant link

Status: open in part
Found by: a review of the known limits.

## How it showed

With a round trip of 80 ms and clients on both nodes, a steady writer left its peer, and the pair diverged with no fault.

## Cause

Whatever a write waits beyond 20 ms for each round trip adds up, until the node leaves ([H3](H03-a-slow-peer-holds-sales.md)).

## Why the checks missed it

They demanded it of one writer, and never tried two.

## Fix

If the peer's clients have written within a minute, the kernel's shortest round trip is added to a write's due.

## What else was tried

To add up no waits at all unless the link is narrow or lossy. A node then stayed beside a limping disk, and three tests failed.

## Test

`two_writers_do_not_diverge_over_a_sound_but_distant_link`. It was not run with real processes.

## Cost

Two writers now stay slow on a distant link, with `PEER_LAGS`.

## What is left

The kernel cannot see a distance behind a TCP relay, which still passes for a slow peer. At a round trip of 200 ms the simulated pair still splits, even with a longer `link_timeout`. Some writes there take five round trips, and why was not traced. `two_writers_do_not_diverge_over_a_round_trip_of_200_ms` is expected to fail.
