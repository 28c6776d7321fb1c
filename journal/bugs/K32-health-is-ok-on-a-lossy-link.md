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

## What is left

A sound link that is within a write's due of 20 ms raises no warning, though it holds one writer to 50 writes a second.
