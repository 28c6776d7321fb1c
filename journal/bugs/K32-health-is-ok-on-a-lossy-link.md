# K32: Health is OK on a lossy link if the writers pause

Status: fixed
Found by: a review of the known limits.

## How it showed

At 10% loss, with two writers that paused for 0.3 s between sales, `PEER_LAGS` came and went.

## Cause

It took three losses in 1.2 s, and so little traffic has fewer.

## Why the checks missed it

Their writer never paused, and one warning was enough.

## Fix

Five losses in 20 s on one link warn too, until there has been none for 4 s. When a node leaves is unchanged.

## What else was tried

The same for an impatient node, which leaves such a link and says why. Its warning then outlasted the fault for too long.

## Test

`health_keeps_warning_of_lost_packets_while_two_writers_pause_between_sales`.

## Cost

The warning outlasts its cause by up to 3 s more.

## A long round trip

A sound link of just under 20 ms held one writer to 50 writes a second, with no warning. `LONG_ROUND_TRIP` now warns from 10 ms on. It goes by the kernel's shortest round trip, so neither load nor a queue raises it.
That stops at a TCP relay, and lags a longer route by up to five minutes. The nodes' own echo would see both, but is measured only for two writers, and counts a busy peer too.
Test: `health_warns_of_a_long_round_trip`.
