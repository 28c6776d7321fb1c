# T184: Two writers diverge when their link takes a longer route

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

The round trip went from 1 to 80 ms, and 14 s later the pair was diverged.

## Cause

K25's fix went by the kernel's shortest round trip, which keeps the old route's, and stops at a relay.

## Why the checks missed it

The simulated kernel always knew the truth.

## Fix

Once writes to a shared volume have waited unduly, the node has its pulses echoed (`session/echo.rs`). The mean of the last 16 trips is excused too, up to three times their shortest, and up to 500 ms.

## What else was tried

The shortest or the median left the jittery link of K25 splitting. With every trip counted, a narrow link's queue passed for distance, and two tests of narrow links failed. So a trip counts only if at most 20 KiB were on their way.

## Test

`two_writers_do_not_diverge_when_their_link_takes_a_longer_route`.

## Cost

A new field in the pulse. What is left is in [K25](K25-two-writers-diverge-on-a-distant-link.md).
