# K25: Two writers diverge on a sound but distant link

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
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

[T184](T184-a-longer-route-diverges-two-writers.md) has since measured the round trip from end to end. That also keeps the pair together at 200 ms, where the simulated link's jitter had been the cause (`two_writers_do_not_diverge_over_a_round_trip_of_200_ms`).

A distance that the kernel does not see is measured only while few writes are under way. Under a steady deep queue it passes for a narrow link, so `two_busy_writers_do_not_diverge_when_their_link_takes_a_longer_route` is expected to fail.
