# T182: A follower's long TCP trim fails beside its own node's writers

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

With a round trip of 15 ms, 5 of 12 trims of 4,000 MiB got EIO. With 0.2.0 none did.

## Cause

A TCP client can be asked only four times. Each contest cost two questions, since the leader asked about the moment at which the piece had arrived, whatever its clients had written.

## Why the checks missed it

K46's test had no distance, and no writer outside the range.

## Fix

A write that has waited tells the leader how much of the feed its node had when the wait began. So the leader asks only if it has written those blocks since.

## What else was tried

The age of the leader's last write there caused [T187](T187-an-age-from-a-clock-that-stood-still.md), and reservations on the leader [T188](T188-a-reservation-stops-sales.md).

## Test

`a_followers_long_request_needs_few_signs_of_life_beside_its_own_nodes_writers`.

## Cost

None is known.
